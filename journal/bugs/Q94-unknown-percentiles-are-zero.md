# Q94: percentiles that were not known read as zero

**Status:** fixed.

**Found by** a trial of the stable API, run by a model.

**How it showed.** b28d206d's `compare/values` gave `p50_ns: 0` for a key that is no dimension. No release had that route.

**Cause.** The fields were plain integers.

**Fix.** Rows and paths leave them out. A true duration of zero is still sent.

**Tests.** `TestPercentilesThatAreNotKnownAreAbsent` in `internal/center/analysis`.
