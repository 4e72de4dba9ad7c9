# Y1090: an operation with over 16,384 routes made its window's traces unreadable

**Status:** fixed, also for the windows that 0ab53f81 has stored. It came with [shared values](../shared-values.md).

**Found by** a model-run tester of the system's limits, on 0ab53f81. It had also been found by reading while lean models were ported, as W400, and was then thought to need a backlog and to be in no release.

**How it showed.** A gateway sent one span for each of 40,000 values of `http.route`. The window was applied with no mark, and its counts were right.
Call trees and Jaeger's search then answered `corrupt data: bad varint` for every service of the region, and an export broke off. 20,000 span names, versions or exception types did the same, and so did a day's backfill.

**Cause.** A chunk with more than 16,384 groups goes into the query index in several parts, to bound memory. The writer added a reference to the chunk's dictionary for each part, and the reader expected one for each chunk.
So the reader took a dictionary for the catalog. Each reference has the checksum of its own blob, so the checksums still matched.

**Fix.** The writer ends each chunk once, after its last part. Nothing was missing from the stored indexes, and the number of parts follows from the number of groups, which the model states.
So the reader of version 2 now takes that many references, and uses the last dictionary that is not empty. No stored file is rewritten. A reader that has references left over now calls the index corrupt at once.

**A second fault beside it.** Lean models had added a preface to each chunk's references, and kept the version 2, because no release had that version then. Once 0ab53f81 was released, none of its stored indexes could be read.
Worse, its models would have passed for ones that can be cut to their lean part, which would have destroyed their groups after half an hour. The index with prefaces is now version 3, and only such a file is cut.

**Considered.** To make a spoiled index again from its model would need a pass over all stored windows, a new file and a new record for each, and a way to tell a spoiled one, which can parse by chance.

**Tests.** `TestTheTreesOfAChunkWithManyGroupsCanBeRead` covers the writer. `TestAStoredQueryIndexWithSeveralDictionariesForAChunkIsRead` and `TestAStoredModelWithoutPrefacesIsNotCut` read files that 0ab53f81 wrote.
The script is `extremes/many_endpoints_break_traces`, also with `--backfill`.
