# W370: a dimension lost its other names when the rings answered

**Status:** fixed, before any release.

**Found by** asking for one count from the sums and from the rings, on real processes.

**How it shows.** Of three spans with the status 500, one had `http.status_code` and two had `http.response.status_code`. `{ span.http.status_code = 500 } | count_over_time()` gave 3.
With a further condition that all three meet and only the rings can test, it gave 1, and no warning. Traces Drilldown adds such a condition for root spans.

**Cause.** The sums take a dimension's names as one. A count in the rings took a key as a search does.

**Fix.** The center writes each condition on a dimension as one on the first of its names that a span has, and a grouping carries all the names. The rings still have no value that the sums derive from an attribute of another meaning, and the manual says so.

**Test.** `TestADimensionStandsForAllItsNamesInTheRingsToo`, in `internal/span/exact`.
