# W6: any `db.` attribute stops a join across regions

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it showed.** One callee had no call from its caller, another had 60 for 30, and all 60 server spans regenerated as fragments.

**Cause.** A span with any `db.` attribute had no key.

**Fix.** Every span with both ids has a key in the reserve. That of a query is a spare one, and its row decides what a query is. `Skeleton.Database` is gone.

**Cost.** About 9 bytes of the reserve for each query, by arithmetic.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `readers/database_in_other_region` in `test/cases`.
