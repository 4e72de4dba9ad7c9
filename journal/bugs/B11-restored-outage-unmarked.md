# B11: a restored region's outage showed as complete and empty

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** After a restore that followed a stop of 700 s, the windows past the first 10 minutes were applied, empty and unmarked. PromQL gave 0 with no warning.

**Cause.** One entry carried the mark for up to 512 empty windows. The center had that window from before the restore, and dropped the entry as a repeat.

**Fix.** Each empty window carries its own mark.

**Cost.** One more record in the center's etcd for each window of a long outage.

**Found in the fix,** by an independent test of it, run by a model. Each window's mark was a run of its own, and 40 of them crowded out every other warning. Runs that adjoin are now joined (`TestAdjoiningMarksOfOneReasonAreOneRun`).

**Tests.** `TestEachWindowOfAnOutageHasItsOwnMark` in `internal/edge/leader`, which needs the new function. The finder's script fails on 2416ff7.
