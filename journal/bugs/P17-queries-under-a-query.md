# P17: queries under another query count as one call

**Status:** fixed.

**Found by** a model's reading of the code.

**How it showed.** A mapper's call that sent three queries counted as one. So does a callback's query, also if a seal separates it from the outer one, which was reported as P42.

**Cause.** A query directly under another was always taken for its driver's span.

**Fix.** A shard marks a query that began after the one above it had ended. It also takes a query for a mapper's if it has several children, and one is another library's query within its time.

**What is left.** Across a seal, which was P42, it is part of [W31](W31-layers-in-different-pieces.md).

**Tests.** `TestEachQueryUnderAMapperIsACall` and `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
