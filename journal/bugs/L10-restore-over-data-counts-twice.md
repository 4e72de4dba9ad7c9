# L10: a backup that is copied over the data counts spans twice

**Status:** open.

**Found by** an independent test of the operator's procedures, run by a model.

**How it shows.** 1,050 spans that were each sent once counted as 1,430.

**Likely cause.** The backup's registered segments are not dated, so the region claims fingerprints that it lacks.

**Tests.** `procedures/restore_over_data_counts_twice` in `test/cases`.
