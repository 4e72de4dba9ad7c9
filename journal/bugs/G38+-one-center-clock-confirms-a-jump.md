# G38+: one center node's wrong clock could confirm the voters' jump

**Status:** fixed. It is what the fix of [G38](G38-one-center-clock-moves-graphs.md) left.

**Found by** a model's reading of the code and the documents.

**How it showed.** A region whose link ended at that node was told its time, and would follow voters that had made the same jump.

**Cause.** Regions were told each center node's own time, and not the median.

**Fix.** They are told the median.

**Cost.** None. A node that has yet to read the others' clocks still tells its own.

**Tests.** `TestRegionsAreToldTheMedianOfTheCentersClocks` in `internal/center`.
