# W1270: root spans were not counted in the windows that 0ab53f81 had summed

**Status:** fixed before any release had it.

**Found by** reading the difference between the formats of 0ab53f81 and those of the work that followed it, when that commit became a release.

**How it showed.** On the frozen center of 0ab53f81, `{ nestedSetParent < 0 } | count_over_time()` found no span, though the export of the same range has some. That is Traces Drilldown's first screen.
A range that reached across the upgrade would have had only its later roots, with no mark. The negated query would have counted every old root as another span.

**Cause.** Version 9 of the sums marks root spans in the table of each service's totals, and TraceQL reads them there. The query took any file with exact counts to have that mark, since both were to come in one release.
0ab53f81 wrote version 8, which has exact counts, and marks roots only in the tables by operation. Compaction also copied its totals into blocks of version 9, which would have lost the difference for 400 days.

**Fix.** A service's totals are the sum of its operations. So for a file of version 8, a query that tells roots apart reads the table of operations, and so does whatever copies rows to a new file (`center/sums/oldroots.go`).
Other queries read the totals as before. A query of roots reads more bytes for those windows until they are in blocks.

**Considered.** To mark those windows as lacking roots, and count them in the rings as 0ab53f81 did, needs another kind of row that every compaction must carry along, and answers only for hours.
To always read roots from the table of operations is simplest, but slows Drilldown's first screen for good.

**Tests.** `TestFrozenDirectories/frozen-0ab53f81` compares the count of roots with the export, and `TestWhatIsMadeOfVersion8MarksRootsInItsTotals` covers blocks and trimmed files. Both fail without the fix.

A center of 0ab53f81 with 18 minutes of the messy workload in two regions was also upgraded by hand. Its 13,630 roots were the same by service and by status as that release had counted in the rings.
