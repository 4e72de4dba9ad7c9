# L111: the records of lost windows expired older history

**Status:** fixed. It came with the fix of [A12](A12-history-cap-silent.md), and no release had it.

**Found by** a model's reading of that fix.

**How it showed.** In a simulation with a low bound, about as many windows were lost as have records of their own. The merged history before them then expired, though its files were sound. At the real bound that takes over 130,000 lost windows or second models.

**Cause.** Those records cannot be merged, so they counted against the bound on merged records, past which the oldest expire.

**Fix.** They have a bound of their own, of the same size. So one loss of every unmerged window costs no other history. Only what they take beyond that counts against the merged records.

**Cost.** Up to 256 MiB more of records after such a loss.

**Tests.** `TestTheRecordsOfLostWindowsExpireNoMergedHistory` in `internal/center/ledger`.
