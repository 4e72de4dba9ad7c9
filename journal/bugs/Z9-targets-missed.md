# Z9: CPU, data age and queries miss their targets

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** `docs/reference/performance.md` has the figures.

**Tests.** None is expected to fail. The model's size now meets its target, which `TestAMinuteOfTheReferenceWorkloadMeetsItsTargetSize` in `test/cases` guards. It takes minutes, so only `-cases all` runs it.
The other three depend on the machine, and only the benchmarks measure them.
