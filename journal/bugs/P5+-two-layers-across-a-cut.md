# P5+: two sibling server spans count twice across a cut

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** 50 requests with 10 failures showed as 100 with 20, with no mark.

**Cause.** Sibling servers were compared only if their client was in the same batch.

**Fix.** Two servers of one process with the same missing parent are one request, if one lies within the other and their instrumentation scopes differ.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `remainders/two_layers_across_a_cut` in `test/cases`.
