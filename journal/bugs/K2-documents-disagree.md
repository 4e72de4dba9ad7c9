# K2: the documents promise too little, and disagree

**Status:** partly fixed.

**Found by** a model's reading of the documents and the tests.

**How it shows.** The reading found 14 places that promise less than the project set out to, and 22 that disagree.

**Cause.** Limits were written down after failing runs, and pages were changed one at a time.

**Mended.** The pages now agree on overload, a model's share of the link, counts when coarsened, `tracefold.coarsened`, what a refusal marks, what a success covers, the ring and dropped keys, when raw data is freed, the alert on lag, the cap on attributes, an idle edge, the quantiles' error and the changelog's figures.

**What is open.** "What is not promised" in `docs/promises.md` still has limits that are bugs of this list. It has no promise on data age.

**Tests.** None. No test can judge this.
