# K2: the documents promise too little, and disagree

**Status:** open.

**Found by** a model's reading of the documents and the tests.

**How it shows.** The reading found 14 places that promise less than the project set out to, and 22 that disagree.

**Cause.** Limits were written down after failing runs, and pages were changed one at a time.

**Tests.** None. No test can judge this.
