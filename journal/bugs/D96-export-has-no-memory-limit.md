# D96: an export among many full regions has no limit on its memory

**Status:** fixed. The filters of keys were bounded later, under [D34+](D34+-keys-sought-in-many-models.md).

**Found by** a model's reading of the code.

**How it shows.** By arithmetic, an export among twelve regions at full load takes over 10 GB.

**Cause.** It opens every model within 15 minutes, and kept all that it had read of each, uncharged. Its many keys led to every page of links, and traces that cross regions to most services' values.

**Fix.** A page of links is kept only if it has the key that was looked for; otherwise only a filter of its keys stays. The exports of a node share one query's memory.
When an export's tables pass its share, it drops those of all models but the one that it is reading, and decodes them again as needed. In the test, twelve small regions take 34 MiB with no room for tables, against 85 MiB with ample room, and the traces are the same.

An export also read each model's file of anchors whole, as a later answer may replace it. By arithmetic that was 2.7 GB. The file now says which answer brought each anchor.
So an export reads pages as it needs them. If the file has gone, it goes on in the next one, and leaves out the later answers.

**Cost.** An export that lacks room decodes tables several times. That was not timed. An anchor takes two to four more bytes at the center.

**Tests.** In `internal/center/query`: `TestAnExportAmongManyRegionsKeepsToItsMemory`, `TestAnExportHoldsNoWholeFileOfAnchors` and `TestAnExportKeepsTheAnchorsThatItBeganWith`.
