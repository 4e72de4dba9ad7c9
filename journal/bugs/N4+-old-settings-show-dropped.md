# N4+: one edge's old settings bring dropped values back

**Status:** open. It is what the fix of [N4](N4-credentials-reach-the-center.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** All 100 hidden values showed again, though two of three edges still dropped the key.

**Likely cause.** The center takes the list from the present shipper, and stored values are only hidden.

**Tests.** `suspected/old_settings_show_dropped` in `test/cases`.
