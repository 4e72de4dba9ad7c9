# W350: ordinary edges were in doubt wherever traces had several sampling rates

**Status:** fixed. No release had it.

**Found by** an independent test of the [exact counts](../exact-counts.md), run by a model.

**How it showed.** In the fleet workload each trace has one rate, which its first service chooses. With 300 services in two regions, 6 to 12 rows of each window had the doubt `sampled-apart`, and the UI showed them as in doubt.
The reverse also happened: one rare call with the same high rate at both ends hid that the other calls' ends differed.

**Cause.** The doubt compared the greatest weight among an edge's clients with the greatest among its servers. Those differ by chance, as when a sampled call never arrives, or its client ends in the next window.

**Fix.** Each server is compared with its own parent, where it is labelled: in its model or at a join. The exact tables count those whose parent keeps fewer spans, and those whose parent keeps more.

**What is left.** A range in which no call kept both its spans has nothing to compare, and no doubt, as before.

**Tests.** `TestTracesOfSeveralRatesRaiseNoDoubt` and `TestACallWhoseEndsDifferIsMarkedBesideOneWhoseEndsAgree` in `internal/center`.
