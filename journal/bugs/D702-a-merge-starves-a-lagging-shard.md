# D702: each merge put a slower edge further behind

**Status:** fixed.

**Found by** a model, in a run on separate VMs.

**How it showed.** In five regions of twelve, one edge of five sealed up to 81 s late while the others waited.

**Cause.** A merge outranks an edge's shards, and an edge that was behind merged for as long as the others did.

**Fix.** An edge whose shards are 5 s further behind than most gets no slots of that window.

**Tests.** `TestAnOwnerWhoseShardsLagMergesNothingWhileOthersCan` in `edge/merge`.

**Not checked.** [No run has shown the gain](../a-death-at-full-load.md#a-slower-edge-is-excused-from-the-merge). An edge that is too slow even without the merge still holds up a region of under six, which stays part of [D563](D563-data-is-late-at-full-size.md).
