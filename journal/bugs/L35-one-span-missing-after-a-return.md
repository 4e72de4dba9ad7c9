# L35: spans are missing after edges that were declared lost return

**Status:** fixed.

**Found by** repeating the test of [L14](L14-declare-lost-counts-twice.md), by a model. It has been seen only in the simulator.

**How it showed.** Five of eight edges crash, are declared lost, and return with their segments. In about one run of 100, one or two of 344 spans did not count. The window was marked.

**Cause.** The leader has a node delete its copy of a lost segment if that is no longer than what was read. Its first request to a returning node went by the lengths that the node had given before it died.
So a copy that had grown after the last poll was deleted, with acknowledged frames in it.

Tracing that turned up a second loss. If the one copy that was left of a lost segment was shorter than what had been cut, reading it ended the whole skip. A longer copy that returned was then read from too far on.

**Fix.** The leader deletes nothing by the answer of a node that has since been silent, and no copy of a lost segment unless its length is final. A skip ends only as far as the segment was cut again.

**Cost.** A returning node deletes its copies one poll later.

**Wrong guesses.** We first suspected L14's cascades. 150 runs passed; a build that logged each cut and verdict then showed two segments that were registered again and never cut.

**Tests.** `TestFramesThatCameAfterTheLastPollOutliveBeingGivenUp` in `internal/edge/segment` and `TestWhatALostSegmentLacksStaysUncommitted` in `internal/edge/leader` each failed 20 runs of 20 before.
