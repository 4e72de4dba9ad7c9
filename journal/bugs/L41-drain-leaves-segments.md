# L41: a drain leaves closed segments where they are

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** With long windows, draining and removing all three holders of a segment at once loses its acknowledged spans. The window is marked.
With windows of 5 minutes, 0 of 2,000 spans counted. Every command had succeeded.

**Likely cause.** `needsRepair` in `edge/segment` counts a draining holder as a good copy.

**Tests.** `restore/drain_leaves_segments` in `test/cases`.
