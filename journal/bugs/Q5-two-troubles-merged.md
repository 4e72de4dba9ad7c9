# Q5: two regions' different troubles show as one change

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** Errors of 30% in r1 and a slower r2 read "in r1, r2: error rate 0 → 15%".

**Cause.** Findings were grouped by time alone.

**Fix.** Another region joins a change only in a measure that the worst region has it in. Other trouble is a change of its own.

**Tests.** `TestChangesAreTheTruthOfTheirRegionsAndTime` in `internal/center/webui`, with the service `two-troubles`. The first to show it was `pages/two_troubles_merged` in `test/cases`.
