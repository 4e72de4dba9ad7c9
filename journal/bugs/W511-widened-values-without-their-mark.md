# W511: widened counts by value lacked counted traces, with no mark

**Status:** fixed, before any release had it.

**Found by** an independent reading of how counts by value are marked.

**How it showed.** Once the models had expired, the counts by value of 23:33 were widened to ten minutes. They lacked the traces that were only counted at 23:34, and did not say so.

**Cause.** The counts were read for the widened range, and the mark `counted-only` for the range that was asked for.

**Fix.** The mark is looked for in the widened range, for the counts and for the tables that compare them.

**Test.** `TestAMinuteKeepsItsMarksAsItsStepsGrow` in `internal/center/query`.
