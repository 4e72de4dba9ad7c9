# D560: a large region only counted most of its traces while its edges kept up

**Status:** fixed.

**Found by** a model, in a run on separate VMs.

**How it showed.** A region of 83 one-core edges at 1.5 million spans/s only counted 78 to 98% of its traces from its first seconds. Its edges were 20 to 40% busy by their own measure, and 1.5 to 4 s behind.
Three of them put the region's capacity for whole traces at 1.1, 2.06 and 2.6 million spans/s. On 4e15c417 the same region had kept every trace whole.

**Cause.** An edge that was over two log positions behind was overloaded if its estimated costs said so, and in a large region that lag is usual. From then on the worst estimate of all set the share, and nothing checked it.
In the pace's model the estimate is wrong because the first guess at fitting is five times the cost of reading, which for such an edge is mostly the fixed cost of its many writers.
With few spans that guess never fades, and it weighs more the fewer traces are whole. The real edges did not log the parts of their estimates.

**Fix.** An edge reports whether it has room, by its time at work and its lag. One that has is not overloaded by its costs, and lets the share rise.

**Tests.** `TestAnEstimateAloneCostsNoDetail`, `TestARegionWithRoomComesBackToWholeTraces` and `TestOnlyANodeWithoutRoomLowersTheShare` in `edge/pace`. Without the fix, as few as 1% of the traces are whole in the first.

**Not checked.** The run on VMs was not repeated. Even while it counted, its median machine was 57 to 68% busy and its busiest 87 to 99%, and two commits came at ages of 124 and 162 s. An edge that is so busy may have no room, and then still lowers the share.
