# K2: the documents promise too little, and disagree

**Status:** fixed. The bugs that it named have their own files.

**Found by** a model's reading of the documents and the tests.

**How it shows.** The reading found 14 places that promise less than the project set out to, and 22 that disagree.

**Cause.** Limits were written down after failing runs, and pages were changed one at a time.

**Mended.** The pages now agree on overload, a model's share of the link, counts when coarsened, `tracefold.coarsened`, what a refusal marks, what a success covers, the ring and dropped keys, when raw data is freed, the alert on lag, the cap on attributes, an idle edge, the quantiles' error and the changelog's figures.

`docs/reference/promises.md` now promises the three minutes, and "What is not promised" has no bugs: resends, snapshots and the timing gates have left it.
Where a page describes what an open bug does, it names the known issue. That was checked by a model's reading, from each row of the README's list.

**Tests.** None. No test can judge this.
