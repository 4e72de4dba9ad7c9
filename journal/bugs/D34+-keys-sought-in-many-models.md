# D34+: an export seeks each key in hundreds of models

**Status:** open. It is what the fix of [D34](D34-exports-too-slow-to-check.md) left. It was also reported as F14+.

**Found by** a model's reading of the code and the documents.

**How it shows.** With 12 regions that is about 370. A filtered export went from 0.2 s to 6. It also keeps a filter of the keys of each, which is not counted as its memory. By arithmetic that is 0.5 GB among twelve regions at full load.

**Likely cause.** The result of a join is not stored for regeneration.

**Tests.** `TestAnExportReadsNoModelsThatItsTracesAreNotIn` in `internal/center/query` is expected to fail. An export of one trace that lies in two models reads all 24 within reach.
