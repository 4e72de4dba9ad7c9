# W350+: an estimate has no doubt if no call kept both its spans

**Status:** open. It is what the fix of [W350](W350-sampled-apart-on-ordinary-edges.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** Each end of 160 calls keeps one span in 16, and never that of the same call. The estimated graph has 320 calls, and no doubt.

**Cause.** The doubt compares a server with its own parent, and no server has one.

**Tests.** `TestAnEstimateOfCallsThatNeverKeptBothSpansIsRightOrInDoubt` in `internal/center` is expected to fail.
