# D27: a shipper on a very slow path keeps its role

**Status:** open. It is what is left of D6.

**Found by** an independent test of D6's fix, run by a model.

**How it shows.** With the shipper's own path at 12 kB/s and the other edges' sound, data reached 250 s old in two runs of five. Nothing was lost.

**Cause.** Every chunk counts as progress, so a trickle does.

**To try.** Going by the age of the oldest window alone would pass the role round on a link that is slow for all, and restart the upload each time. The node that offers must first show that it is faster.

**Tests.** Expected to fail, in some runs: the script `operator/shipper_on_bad_path` in `test/cases`.
