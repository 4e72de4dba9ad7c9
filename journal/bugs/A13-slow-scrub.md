# A13: damage that no read meets waits for the slow scrub

**Status:** fixed.

**Found by** a model's reading of this journal ([store-repair](../store-repair.md), [closing-segments](../closing-segments.md)).

**How it showed.** Three copies of a file were damaged 90 s apart, and the file was lost. By reading, garbage after the synced end of two copies has a segment called lost.

**Cause.** The scrub rested 5 minutes between passes, and hurried only once a read had met damage (`node/store/scrub.go`).

**Fix.** It rests one minute. Only a read can find silent damage, so a file whose copies are all damaged within one pass is still lost, and its windows are marked. A pass reads 2 MB/s. `TestAFileOutlivesDamageToItsCopiesMinutesApart` in `internal/node/store` failed before.

A bad frame that is followed by nothing of this file's, neither a header nor a trailer, is now a torn write (`segment/format.go`, `isGarbage`). Damage to a synced frame leaves one of those,
unless it reaches the file's end, which is [A18](A18-short-tail.md). Garbage with anything sound after it cannot be told from damage, and still waits for the other copies or is marked.
`TestGarbageInATornTailIsNoLoss` in `internal/edge/segment` failed before.
