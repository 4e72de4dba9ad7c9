# G14: a limited search of real traces gave old ones

**Status:** fixed.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it showed.** After spans arrived ten minutes late, `limit=20` gave 20 old traces and none of the 50 new ones.

**Cause.** The search read files by arrival, stopped at its limit, and only then sorted.

**Fix.** It reads files by their latest span, keeps the newest traces so far, and stops when no file can have a newer one.

**Cost.** It may read a few more traces than it returns.

**Tests.** `TestALimitedSearchGivesTheNewestHoweverTheyArrived` in `internal/span/exact`.
