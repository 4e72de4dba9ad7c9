# D34+: an export seeks each key in hundreds of models

**Status:** partly fixed. It is what the fix of [D34](D34-exports-too-slow-to-check.md) left. It was also reported as F14+.

**Found by** a model's reading of the code and the documents.

**How it shows.** With 12 regions that is about 370. A filtered export went from 0.2 s to 6. It also kept a filter of the keys of each, which was not counted as its memory. By arithmetic that is 0.5 GB among twelve regions at full load.

**Likely cause.** The result of a join is not stored for regeneration.

**Fix of the memory.** Filters count with an export's tables, and may take half of its room. Past that, the same models lose theirs each time, so the export slows down by degrees.

**Cost.** An export that lacks the room reads a page of each such model for every key. That was not timed. Twelve full regions need a room of 1 GB by arithmetic, and the exports that run share a quarter of `memory_bytes`.

**Wrong at first.** Adding up after every 256 traces, as for tables, bounds nothing: each key can add a filter to every model. It is done after every four keys.

**Stored filters.** A query index now stores one filter of all its keys, of 1.3 bytes each, so a model that lacks a key costs one read and mostly no page. The models in reach are opened eight at a time. Neither change was timed among twelve regions.

**What is left.** Every model in reach is still opened. Two ways to avoid that were worked out and not built:

| Option | Why not |
|---|---|
| Search the nearest models first, and stop at a match | That serves a fragment, which has one parent. But a span's children can be in any number of models, and a trace must be the same from whichever end it is met |
| Store with each record the models that a step of the joins matched it with | Regeneration joins more than the sums do: fragments that another piece of their trace fosters, and models that are near only by their busiest windows. The steps would have to match those too, and salvage would have to restore the lists |

**Tests.** `TestFiltersOfKeysKeepToTheRoomAndChangeNoTrace` in `internal/model/regen`. `TestAnExportReadsNoModelsThatItsTracesAreNotIn` in `internal/center/query` is expected to fail. An export of one trace that lies in two models reads all 24 within reach.

**On separate machines.** With twelve full regions on seven 4-core nodes, eleven exports of one service and window each had [not ended](../where-the-time-goes.md#the-ninth-run-at-4eb344d4) after up to ten minutes.
A filter selects the traces that have a match in any window or region, so the export follows every split trace of its window, whatever the service. [A profile](../queries-on-seven-nodes.md#the-export) has most of that time in decoding whole groups for one piece's links.
`check` needs only the service's own spans. [A parameter for that](../queries-on-seven-nodes.within.patch) took 0.8 s, but left every other filtered export as slow. Among many large regions, run `check` with `--export-spans 0`.
