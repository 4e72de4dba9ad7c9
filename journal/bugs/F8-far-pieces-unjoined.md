# F8: searches leave joined traces in pieces

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model, and another of the model under stress.

**How it showed.** 50 of 50 exported traces of four spans looked up as two. Beside a backlog, 0 of 200 live traces were joined. A refreshed search kept 19 of 20 cut after their keys had come.

**Cause.** A query opened only the models within 30 s of its range. A model's place in time was its busiest window. The cache's key lacked the keys that came on demand.

**Fix.** Regeneration asks a shelf (`center/query/shelf.go`) for the models near each one that a trace leads to. The answer depends on the ledger alone, so a trace is the same
wherever it is met, through any chain of joins. Two models are near if their seals are, or their busiest windows. A cached search records the times that it looked at, and is used only while the models and keys around them are the same.

A wider fixed margin was rejected: a chain of queues passes any margin.

**Cost.** By arithmetic, with 12 regions and default windows, a key is looked for in 178 models where it was 36, and their links stay in memory for the query. That scale was not timed.
On a small, heavily cut workload of three regions, timed roughly on a busy machine, warm searches and exports took twice as long.
A cached search is made again at each window until its range is about 17 minutes old.

**Tests.** `TestATraceIsTheSameInEverySearchLookUpAndExport`, `TestABacklogDoesNotCutLiveTraces`, `TestACachedSearchSeesKeysThatComeLater` and `TestACachedSearchSeesPiecesThatComeFarFromItsRange`.
