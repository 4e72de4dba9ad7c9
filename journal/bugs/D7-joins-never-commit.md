# D7: the center's joins stopped for good

**Status:** fixed.

**Found by** an independent test of the center's storage, run by a model.

**How it showed.** After a cut of 30 s, 100 later calls between two other regions still showed as 0 after 190 s, while the center burned a core.

**Cause.** A finished step was dropped if the region's head had moved, and the same work began again. To withdraw a mirrored call once, a step also read every model in reach for every model in reach.

**Fix.** A step is filed on whichever record is the newest when it ends. It reads each model a few times at most, and takes in at most 8 MiB of ends from a region, or one model.

**Cost.** None known.

**Tests.** `TestAStepOfTheJoinsThatOutlastsAWindowIsKept` in `internal/center/ledger`. In both scripts that showed the bug, 100 of 100 calls now show after 5 s.
