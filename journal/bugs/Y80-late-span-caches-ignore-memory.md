# Y80: a shard's memory for late spans did not shrink with `memory_bytes`

**Status:** fixed. Part of it came with a fix of [D14+](D14+-overload-lowers-throughput.md).

**Found by** a model's reading of the code.

**How it showed.** With many late spans, each shard could hold 64 MiB of filters and 40 MiB of blocks of fingerprints, even on an edge of 256 MiB. It was not shown on real processes.

**Cause.** Both bounds were constants.

**Fix.** Together they take at most 1/16 of `memory_bytes`. From 2 GiB nothing changes.

**Cost.** A small edge reads more blocks twice. That was not measured.

**Test.** `TestLateSpansKeepToTheMemoryThatIsAllowed` in `internal/edge/dedup`.
