# D65: a node that is just at its disk budget refused on and off

**Status:** fixed.

**Found by** a simulation that failed 15 runs of 27.

**How it showed.** A node took new data, and was refusing it again five minutes later.

**Cause.** One threshold both began and ended a refusal. An idle node's use swings by 12 KiB with the test's short windows, and by 48 with the default ones, since each probe that starts a segment takes a block until the next commit. A node within that much of its budget therefore changed its answer with every window.

**Fix.** A refusal for disk ends only once the node has room for those blocks and 1% of its budget.

**Cost.** A node that has refused waits for that much more room, which is under 82 MiB on a disk of 8 GiB. One commit of a loaded region frees far more.

**Tests.** `TestIdleSegmentsDoNotEndARefusalForDisk` in `internal/edge`. The simulation was `TestFingerprintsThatFillTheDisksExpireAndAResendIsTakenMeanwhile`, which shows it only when the files' sizes happen to put a node at its budget.
