# Z9: CPU, model size, data age and queries miss their targets

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** `docs/performance.md` has the figures.

**Tests.** None. The benchmarks measure these, and their results depend on the machine.
