# Z9: CPU, model size, data age and queries miss their targets

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** `docs/reference/performance.md` has the figures.

**Tests.** `TestAMinuteOfTheReferenceWorkloadMeetsItsTargetSize` in `test/cases` is expected to fail, with 51 MB for a target of 30. It takes minutes, so only `-cases all` runs it.
The other three depend on the machine, and only the benchmarks measure them.
