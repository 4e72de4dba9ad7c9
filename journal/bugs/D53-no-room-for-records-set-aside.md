# D53: full disks can lack room for records that are set aside

**Status:** open. No fix was tried.

**Found by** a review of the attempt at [D47](D47-segments-count-twice.md), run by a model. It was seen only in the simulation.

**How it showed.** Six edges took late spans until their disks pushed back. All lost power, and the three that held those spans' fingerprints stayed away. The others committed nothing until they returned, in 6 of 6 runs.
Then every span was counted once. With room on the disks, commits went on.

**Cause.** Spans whose fingerprints are away are stored whole with the commit, in three copies. Each node keeps as much free as its own segments take, but the nodes that are left must also take the share of those that are away.

**What a fix needs.** Such spans could stay in their segments, as those of an unread segment do. Keeping twice the room would make D47 worse.

**Tests.** `TestFullDisksCommitLateSpansWhoseFingerprintsLeaveAfterwards` in `test/sim` is expected to fail.
