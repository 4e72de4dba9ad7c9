# A13: damage that no read meets waits for the slow scrub

**Status:** partly fixed.

**Found by** a model's reading of this journal ([store-repair](../store-repair.md), [closing-segments](../closing-segments.md)).

**How it showed.** Three copies of a file were damaged 90 s apart, and the file was lost. By reading, garbage after the synced end of two copies has a segment called lost.

**Cause.** The scrub rested 5 minutes between passes, and hurried only once a read had met damage (`node/store/scrub.go`).

**Fix.** It rests one minute. Only a read can find silent damage, so a file whose copies are all damaged within one pass is still lost, and its windows are marked. A pass reads 2 MB/s. `TestAFileOutlivesDamageToItsCopiesMinutesApart` in `internal/node/store` failed before.

**Tests.** None shows the torn tail, which is open.
