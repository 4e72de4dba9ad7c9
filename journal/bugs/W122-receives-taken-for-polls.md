# W122: messages vanish for hours after consumer spans cease

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A service changes from `process` spans to `receive` spans of the kind consumer. Of 10 messages with 3 failures, the graph and the requests served had only the 3, with no mark. c298602d was right.

**Cause.** Since the fix of W86, a shard took lone `receive` spans for empty polls for 255 windows after any consumer span.

**Fix.** As at the center, that outlasts a window only if the window had both kinds of span.

**Tests.** "only receive spans after consumer spans", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
