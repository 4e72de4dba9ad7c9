# G38+: one center node's wrong clock can confirm the voters' jump

**Status:** open. It is what the fix of [G38](G38-one-center-clock-moves-graphs.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** The region then follows a wrong time.

**Likely cause.** Regions are told each center node's own time, and not the median.

**Tests.** None. It takes several wrong clocks together, and has not been reproduced.
