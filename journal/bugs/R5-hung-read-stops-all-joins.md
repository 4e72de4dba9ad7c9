# R5: one hung read at the center stops all joins

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 0 of 100 calls between two other regions were joined after 182 s. That was marked.

**Cause.** Every region's step reads the ends of every model in reach, so each failed on that one file. One lock also served all regions' asks, and was held over a read.

**Fix.** When no node serves a model's sums or answers, joins and asks make those again from the model, in memory. The file is not replaced, as a slow read proves no loss. No ask waits for another.

**What was not enough.** With only the lock gone, still 0 of 100 calls were joined. We had blamed that on steps that wait for one another and on reads without a limit. Reads do end after 10 s, and it was each step's own read that failed.

**What still waits.** A model that no node serves cannot be made again, so the joins that need it wait, and are marked.

**Tests.** `TestAFileThatCannotBeReadStopsNoLaterJoin` in `internal/center/ledger`; `suspected/hung_read_stops_all_joins` in `test/cases`.
