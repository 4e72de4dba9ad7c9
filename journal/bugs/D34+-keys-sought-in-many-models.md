# D34+: an export seeks each key in hundreds of models

**Status:** partly fixed. It is what the fix of [D34](D34-exports-too-slow-to-check.md) left. It was also reported as F14+.

**Found by** a model's reading of the code and the documents.

**How it shows.** With 12 regions that is about 370. A filtered export went from 0.2 s to 6. It also kept a filter of the keys of each, which was not counted as its memory. By arithmetic that is 0.5 GB among twelve regions at full load.

**Likely cause.** The result of a join is not stored for regeneration.

**Fix of the memory.** Filters count with an export's tables, and may take half of its room. Past that, the same models lose theirs each time, so the export slows down by degrees.

**Cost.** An export that lacks the room reads a page of each such model for every key. That was not timed. Twelve full regions need a room of 1 GB by arithmetic, and the exports that run share a quarter of `memory_bytes`.

**Wrong at first.** Adding up after every 256 traces, as for tables, bounds nothing: each key can add a filter to every model. It is done after every four keys.

**What is left.** The time, which was not attempted. Joins would have to be stored for regeneration, which is a new file.

**Tests.** `TestFiltersOfKeysKeepToTheRoomAndChangeNoTrace` in `internal/model/regen`. `TestAnExportReadsNoModelsThatItsTracesAreNotIn` in `internal/center/query` is expected to fail. An export of one trace that lies in two models reads all 24 within reach.
