# B22: another region's spooled models are counted

**Status:** fixed. For another installation's region of the same name, see [B20](B20-foreign-store-applied.md) and [B19](B19-foreign-segments-counted.md).

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** One edge of a new region started with the `store` of another region's edge. Its models were shipped, so 4,850 of 7,500 spans counted in both regions.

**Cause.** A spool without a chain took over every labelled model that had no name.

**Fix.** It takes only those that were staged under its region's name, which every release has put in the file's name. The others stay on the disk, unused.

**Tests.** `TestOnlyTheRegionsOwnModelsAreSalvaged` in `internal/link/spool`.
