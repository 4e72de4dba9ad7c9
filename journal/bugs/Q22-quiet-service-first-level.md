# Q22: on a quiet service, the first level of an incident can be missed

**Status:** open. It is what the fix of Q1 left.

**Found by** `TestChangesAreTheTruthOfTheirRegionsAndTime` with `-truth.seeds 5`, run by a model.

**How it shows.** Of 275 drawn incidents, at 50 to 150 spans a window and after 8 to 10 usual windows, 4 were not listed as they were. One lost its first level of 25% errors, and one was dated two windows late. One was listed in two parts, and a fall in traffic of five windows was missed.

**Likely cause.** The noise is estimated from few windows, and by chance it comes out several times too high. Steps in traffic also count as bursts.

**Tests.** `TestAQuietServicesFirstTroubleIsFoundInEveryDraw` in `internal/center/webui`.
