# D5: a leader whose log or disk blocked kept the lead

**Status:** fixed.

**Found by** an independent review of the design and an independent test of faults, run by a model.

**How it showed.** With the leader's log on a hung disk, or in a pipe that nobody read, no window was committed again. A hung disk and one failed write on another node did the same.

**Cause.** The commit logged in its own goroutine, and waited without limit for the copy on its own disk. A leader resigned only when its cuts failed.

**Fix.** Edges and centers log through a queue (`base/logs`). The store gives its own disk the deadline of any other. A watch that waits for nothing ends the term when a round of cutting or the leader's own part of a commit takes 40 s (`leader/progress.go`). It leaves out the first wait for shards and merge, since a slow merge would else be begun again for ever.

**Cost.** Past 4 MiB of waiting lines, more are dropped and counted. A process that is killed may lose its last lines.

**Tried and rejected.** A simulation of the hung disk and the failed write passed on the old code too, so the store's own test took its place.

**Tests.** `TestABlockedLogHoldsNobodyUpAndSaysWhatItDropped`, `TestStageDoesNotWaitForItsOwnHungDisk`, `TestALeaderThatCannotCommitGivesWayAndTheNextTriesLonger`; the cases `review/hung_disk`, `review/hung_disk_and_blip` and `faults/hung_leader_disk`.
