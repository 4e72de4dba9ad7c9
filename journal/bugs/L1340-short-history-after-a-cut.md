# L1340: with a short history, a restore after a cut of the link still loses spans that are on the disks

**Status:** open. It is what the fix of [L1006](L1006-short-history-loses-restored-spans.md) left.

**Found by** a model-run tester of that fix.

**Promise.** Every acknowledged span counts. `recovery.md` lets the center guess only for data from before an *expired* model was applied.

**How it showed.** The center keeps 70 s. The link is cut for about a minute, the region is copied just before it heals, commits a window, and is put back. A service whose clock is 35 s fast has 70 to 75 of its 200 spans in one window (marked `second-model-kept`, `region-restored`). All 200 were acknowledged before the copy.

**Runs.** Cut of 73 s: 2 of 2. 63 s: 1 of 1. 53 s: 2 of 3. 43 s: 0 of 1. No cut (`--control`): 0 of 1. Cut with the usual retention (`--long`): 0 of 2. The base loses the same spans (4 of 4), so this is a remainder, not a regression.

**Cause.** `expiredSealed` (ledger/verdicts.go) bounds the seal of expired windows by when the oldest kept one was *applied*. After a cut, or a center that was down, a whole backlog has the time of the heal. Once the first of those is the oldest kept, all data from before the heal is not `comparable`, though the expired models were sealed a minute before it came. writers.go then lets the new model take the place of early spans that it does not have. A bound from the region's side (when that window was sealed, or its grace) would not move with the link.

**Tests.** `core/short_history_after_a_cut_loses_restored_spans` is expected to fail.
