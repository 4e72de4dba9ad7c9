# R1: a shard holds 7.5 million spans as trees, not 20 million

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it shows.** One window of `tracefold fidelity --workload reference --seed 91208` flagged 2,068 of 2,100 services, where the manual says none.

**Cause.** The log of trees was sized for 8 bytes a span, and keys for joins had added 15.

**Fix.** Keys have their own room, twice that of the trees. The trees' went from 3/8 to 7/16 of the fitter's memory, since 3/8 was never quite 20 million spans.

**Cost.** A window of 20 million spans logs 460 MB on its shard. That counts against the node's memory for windows, so on a small node attribute values give way sooner.

**Tests.** `TestOneFitterHoldsTwentyMillionSpansAsTrees` in `internal/model`.
