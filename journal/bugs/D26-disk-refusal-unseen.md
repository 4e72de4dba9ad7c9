# D26: an edge that refused everything for its disk fired no alert

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** With too little free disk, one edge refused 321 of 321 requests. No alert was pending, and its `status` showed nothing.

**Cause.** The gauge and `status` knew only refusals of the whole region.

**Fix.** An edge's status has its own refusal, with the gauge `tracefold_edge_refusing` and the alert `TracefoldEdgeRefusing`.

**Cost.** None measured.

**Considered, or wrong at first.** Failing `/readyz` too was left out. When all disks are short, a balancer would have no edge left to answer with a retry hint, or to take resends.

**Tests.** `TestAnEdgeThatLacksDiskSaysSo` in `test/sim`.
