# D430: an edge flagged every service for lack of memory that it had

**Status:** fixed.

**Found by** a model, while it measured the clean capacity of one core.

**How it showed.** One edge of one core and 2 GiB flagged all 700 services with `attribute counts` at 125,000 spans/s. It refused above 147,000, with 38% of its core idle.

**Cause.** A window's chunks counted against the fitter's room even once they were on the disk, and the ceiling on the rate assumed the same.

**Fix.** Only what is in memory counts, and the ceiling goes by the tables that stay there, at 21 bytes a span. That edge then carried 228,000 spans/s, in at most 1,850 MiB.

**Tests.** The figures are from `bench flood`.
