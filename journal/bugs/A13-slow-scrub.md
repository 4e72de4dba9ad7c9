# A13: damage that no read meets waits for the slow scrub

**Status:** open.

**Found by** a model's reading of this journal ([store-repair](../store-repair.md), [closing-segments](../closing-segments.md)).

**How it shows.** Three copies of a file are damaged 90 s apart, and the file is lost. By reading, garbage after the synced end of two copies has a segment called lost.

**Cause.** The scrub rests 5 minutes between passes, and hurries only once a read has met damage (`node/store/scrub.go`).

**Tests.** Expected to fail: `TestAFileOutlivesDamageToItsCopiesMinutesApart` in `internal/node/store`. No test shows the torn tail.
