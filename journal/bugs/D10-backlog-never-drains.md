# D10: a backlog older than the models never drained

**Status:** fixed.

**Found by** an independent test of the center's storage, run by a model.

**How it showed.** After a cut that outlasted `retain_models`, the region was further behind 151 s after the heal than at the heal.

**Cause.** Each late model expired as soon as it was applied, though it is the base of the next difference. Every model then crossed twice, the second time whole.

**Fix.** A region's newest window stays while the region is heard (`Region.keptFrom`), which is the bound that A3 needed too.

**Cost.** None measured.

**Tests.** `TestABacklogKeepsItsNewestModel` in `internal/center/ledger`; the case `center/backlog_never_drains`.
