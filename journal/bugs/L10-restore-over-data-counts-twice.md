# L10: a backup that is copied over the data counts spans twice

**Status:** fixed.

**Found by** an independent test of the operator's procedures, run by a model.

**How it showed.** 1,050 spans that were each sent once counted as 1,430.

**Cause.** The region found the fingerprints of its latest windows among the newer files, and told the center that it remembered all earlier models. It checked that claim against the recovered segments only.
The backup's own segments were older than those fingerprints, and so were counted again.

**Fix.** The region takes over all fingerprints that it finds ([M6](M6-old-fingerprints-after-lost-etcd.md)). It keeps the time from which they are complete, and makes the claim only once it has committed all data that is older.

**Tests.** `TestABackupThatIsCopiedOverTheDataCountsNothingTwice` in `test/sim`, and `procedures/restore_over_data_counts_twice` in `test/cases`.
