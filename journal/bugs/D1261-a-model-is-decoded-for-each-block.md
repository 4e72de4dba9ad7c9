# D1261: a model with a long backlog is decoded again for each of its blocks

**Status:** open.

**Found by** tracing the allocations of [K1262](K1262-blocks-counted-as-a-querys-work.md).

**How it showed.** Making the blocks for one model with a span in each of 300 windows allocated 44 MB. For 1,200 windows it allocated 420 MB, which is 9.5 times as much. It was not measured on real processes.

**Cause.** A block of details holds ten minutes, and `detailsOf` decodes the whole of each model that has any span in those. So the work is the model's size times the number of its periods, of which a day of late spans has 144.
It runs at the lowest priority and gives way to new models. Answers are right meanwhile, and come from the model.

**Fix.** None was tried. One step could make all the due blocks of a model from one decoding, or the decoding could skip the other windows. The first holds a model's details in memory for longer, which `memory_bytes` must count.

**Tests.** `TestTheWorkOfMakingBlocksGrowsInLineWithABacklog` in `internal/center/analysis` is expected to fail.
