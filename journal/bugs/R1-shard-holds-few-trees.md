# R1: a shard holds 7.5 million spans as trees, not 20 million

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** One window of `tracefold fidelity --workload reference --seed 91208` flagged 2,068 of 2,100 services, where the manual says none.

**Likely cause.** The log of trees was sized for 8 bytes a span, and keys for joins have made that 20.

**Tests.** `TestOneFitterHoldsTwentyMillionSpansAsTrees` in `internal/model`.
