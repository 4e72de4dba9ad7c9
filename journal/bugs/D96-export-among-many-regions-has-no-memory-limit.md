# D96: an export among many full regions had no limit on its memory

**Status:** fixed.

**Found by** a model's reading of `internal/center/query/shelf.go`.

**How it would show.** A center node that exports a window of twelve regions at 500,000 spans/s runs out of memory. Searches and counts do not.

**Cause.** An export opens every model within 15 minutes, which is up to 372, and kept all that it had read of each. None of it counted against the queries' memory. By arithmetic, there were three large parts.

1. It read each model's anchors whole, since a later answer may replace that file and an export cannot start again. That is 2.7 GB.
2. Its millions of keys passed the Bloom filters by chance often enough to decode every page of links. That is over 10 GB.
3. Traces that cross regions decoded the values of most services in each region's nearest models. The first report missed this part, which is the largest in a small center.

**Fix.**

1. A file of anchors now says with which answer each anchor came. An export reads it by the page. If it has been replaced, the export reads the fuller file and leaves out the later answers.
2. A page of links is kept only if it has the key that was looked for. Otherwise just a second filter of its keys stays, at 2 bytes a key in place of 34.
3. The exports of a node share one query's memory, which is a quarter of `memory_bytes`. When an export's tables pass its share, it drops those of all models but the one that it is reading, and decodes them again as needed.

**What still grows.** An export keeps about 3.3 bytes for each key in reach, the names of the services that it has met, and the tables of the model that it is reading. For 372 full models the filters are about 0.9 GB, by arithmetic.
In the test, twelve small regions take 63 MB with no room for tables, against 108 MB.

**Options that we did not build.** Keeping a replaced file for 15 minutes would cost disk for every answer, and an export of twelve regions takes longer than that.
Taking the fuller file as it is could give a span twice: first as a fragment, and later under its parent. Dropping single tables by age would free little, since cached blocks refer to them.

**Tests.** `TestAnExportAmongManyRegionsKeepsToItsMemory` and `TestAnExportDoesNotChangeWhenMoreKeysComeMeanwhile` in `internal/center/query`.
