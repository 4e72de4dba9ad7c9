# V5: one late span makes a lost window `applied`

**Status:** open. It was also reported as M1 and S7.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** It read 0.2/s for 200, and the manual's alert had no point. Release 732badbd listed it as lost.

**Likely cause.** A window leaves the lost ones as soon as any model adds to it.

**Tests.** `remainders/lost_window_drawn_low` in `test/cases`.
