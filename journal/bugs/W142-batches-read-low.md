# W142: a rule's rate read spans that come in batches as low

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes to rules, run by a model.

**How it showed.** Half of a steady 4 spans a second came in a batch every third window. A rule's rate over six windows read 4, 3.67 and 3.33 by turns.

**Cause.** The fix of [W53](W53-backlog-raises-long-rate.md) took late spans for a backlog whenever the newest model had none.

**Fix.** They are a backlog only if the series had none before the range either, for a range's time or ten minutes.

**Cost.** Such a rate takes two more reads. A second backlog soon after a first is taken for a batch, and stays in the rate for its range.

**Tests.** `TestSpansThatComeInBatchesReadAsSteady` in `internal/center/prom`, which failed before, and `record/clients_on_a_schedule` in `test/cases`.
