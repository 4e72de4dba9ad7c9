# W504: a counted trace that is cut can hide that its spans are nested

**Status:** fixed. No release had it.

**Found by** an independent test on real processes, run by a model.

**How it showed.** 50 failed attempts lay under 50 wrappers that succeeded, and those under two servers of one service. The outer spans came after the seal. With either half [only counted](../counted-tier.md),
the service had served 100 requests and sent 100 calls, of which 50 failed, with no mark. The right numbers are 50, 50 and 0.

**Causes.** A counted trace did not wait for a missing parent. A counted span without its ancestors was flagged only if the same model had a nested span of its operation, and never if its parent was remote.

**Fix.** It waits as a whole trace does, while memory allows. A counted span without its ancestors is flagged, unless the model has spans of its operation with them and none of those is nested.

**Cost.** While a region only counts, that flags every operation whose callers are all in other regions or unseen.

**The other half.** A whole span's parent can come after the seal and be only counted, as when a flood begins between the two. That parent has no key, so a join cannot tell it from one that never came, and the count cannot be known.
The exact tables now count, for each service, the requests and the calls whose ancestors end in a missing parent. A query flags those steps if the same service had spans only counted within a join's reach of 15 minutes.
So a service whose callers send no spans has its requests served flagged for that long around a flood. Its counts of spans are not flagged.

**What we did not choose.** The ledger already counts the fragments without a parent, but only by window. In a flood nearly every window has some, so that would have flagged what every service served and sent.
Our first version had joins count every such request. That gave each window with an unseen caller a file of joins, so the requests that a model counts as from `(caller not seen)` now stand for themselves.
To keep keys for counted spans would make the count exact, but keys are most of what the tier saves.

**Tests.** `TestNestedSpansThatASealPartsCountOnceOrAreFlaggedIfEitherIsOnlyCounted` in `internal/center/query`,
`TestCountedCallsThatAllLackTheirAncestorsAreFlagged` in `internal/model`, and `TestACountedTraceWaitsForAParentAsAWholeOneDoes` in `internal/edge/shard`.
