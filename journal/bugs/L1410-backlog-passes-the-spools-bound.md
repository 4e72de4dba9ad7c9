# L1410: a backlog's model passed `spool_bytes`, though a coarser one would have fitted

**Status:** fixed. It came with the fix of [K1173](K1173-backlog-loses-its-joins.md), and no release had it.

**Found by** a model-run tester of that fix.

**How it showed.** With a bound of 60,000 bytes, the link failed as a model of 6,300 late spans was committed. The spool held about 66,000 in 3 runs of 3. No span was lost.

**Cause.** A plan only estimates a model's size, and is low for one of several windows. While a model got a share of the spool, that miss did no harm. Now it can get the whole bound.
A model was built again only if its attributes were to blame, and the commit took any other that was too large for one whose exact counts cannot fit.

**Fix.** A model that is over the whole bound is built again with less room, until it fits or is at its coarsest. The script then held 55,839 bytes.

**What it costs.** A model whose counts alone pass the bound is built up to four more times.

**Tests.** `TestAModelThatPassesItsBoundIsBuiltAgain` in `internal/model`. The script is `region/backlog_passes_spool_bound`.
