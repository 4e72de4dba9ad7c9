# D53: full disks can lack room for records that are set aside

**Status:** fixed.

**Found by** a review of the attempt at [D47](D47-segments-count-twice.md), run by a model. It was seen, and its fix tested, only in the simulation.

**How it showed.** Six edges took late spans until their disks pushed back. All lost power, and the three that held those spans' fingerprints stayed away. The others committed nothing until they returned, in 6 of 6 runs.
Then every span was counted once. With room on the disks, commits went on.

**Cause.** Spans whose fingerprints are away are stored whole with the commit, in three copies. Each node keeps as much free as its own segments take, but the nodes that are left must also take the share of those that are away.
Repairing the segments took about half of that room first, and a file that did fit kept the rest for ten minutes after its tenure had ended.

**Fix.** If a commit with such files finds the disks full, the leader sets `no_room` in the state and issues new tenures. For that window they store no such file, and report the records' segments as skipped, so those stay and are cut again.
The next window tries the files again. A node deletes the file that it staged for a tenure that ended before its commit.

**Cost.** While that lasts, the skipped segments are read twice for every window, and the tenures are new each time. The disks stay as full, so the region may refuse new data until a holder returns. The state has one more optional field.

**Considered.** Keeping twice the room would make D47 worse. Holding back repairs would leave acknowledged data on one disk. Each tenure deciding alone would fill the disks: all read a skipped segment again, so those whose files fit would store them anew in every window.

**Tests.** `TestFullDisksCommitLateSpansWhoseFingerprintsLeaveAfterwards` in `test/sim`, which failed before. To show that spans were waiting, it asked for a file; it now also takes over 1 MiB of skipped segments.
`TestRecordsThatAreLeftInTheirSegmentsAreAllReadAgain` and `TestAResultIsVoidOnlyIfItsTenureEndedBeforeTheCommit` in `internal/edge/shard`.
22 runs of a variant, not kept, also counted every span once. They had resends and timely spans in the same segments, eight sizes of disk, and waits of 4 or 25 minutes; half had a crash at each seal.
Without the deletion, the variant left up to 1.1 MB of unused files on disks of 3.4 MB. With it and no crash it left none in five runs, and one copy in a sixth.
