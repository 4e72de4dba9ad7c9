# L63: a restored center's next merge may cost it a merged file

**Status:** open. It is what the fix of L62 left.

**Found by** an independent reading of that fix, by a model.

**How it shows.** A center's etcd data is restored from before a merge, and reading the merged file then fails once. If a new merge crosses that file's end, the file is deleted, and its windows stay lost.

**Likely cause.** `Ledger.merge` goes on after `salvageLate` has failed, and `mergeAgain` does not report a lost compare-and-swap. Waiting for the salvage must not stop merging for good.

**Tests.** None. It has not been reproduced.
