# Q22: on a quiet service, the first level of an incident can be missed

**Status:** fixed. It is what the fix of Q1 left.

**Found by** `TestChangesAreTheTruthOfTheirRegionsAndTime` with `-truth.seeds 5`, run by a model.

**How it shows.** Of 275 drawn incidents, at 50 to 150 spans a window and after 8 to 10 usual windows, 4 were not listed as they were. One lost its first level of 25% errors, and one was dated two windows late. One was listed in two parts, and a fall in traffic of five windows was missed.

**Cause.** Judging thousands of draws straight from their counts showed five, all in `webui/runs.go`.

| Cause | Fix |
|---|---|
| The chance error in a run's own variance was added to the far smaller one of the usual windows | With enough requests, it may count as a factor |
| Steps in traffic counted as bursts | A few large steps are left out of that estimate |
| The first window of a second fall counted as noise, and hid the first fall | A last window that stands out is set aside |
| A few mild windows between two levels counted as a recovery | They join the later level |
| A few usual windows with no error seemed certain, so healthy regions had changes | Their noise is that of one error more |

**Result.** Of 8,800 drawn incidents, 73 were misjudged before, and 11 after. In 160,000 steady series, most of them with bursts or a wandering error rate, false changes went from 2,037 to 2,077.

**What is left.** [Q30](Q30-chance-misjudges-quiet-services.md), which includes one of the four draws above: that which is dated two windows late.

**Tests.** `TestChanceSeldomHidesAQuietServicesIncident` and `TestAQuietServicesFirstTroubleIsFoundInEveryDraw` in `internal/center/webui`. Both failed before.
