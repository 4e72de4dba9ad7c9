# I7+: windows whose late spans an outage refused show as complete

**Status:** open. It is what the fix of [I7](I7-late-after-outage.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Two windows read 0 with no mark, while four that lacked nothing were marked. No acknowledged span was lost.

**Likely cause.** An outage marks its own windows, and not those whose spans usually come in it.

**Tests.** `remainders/outage_refuses_late_spans` in `test/cases`.
