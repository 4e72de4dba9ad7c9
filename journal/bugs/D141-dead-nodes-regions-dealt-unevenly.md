# D141: a dead center node's regions go to the busiest nodes

**Status:** fixed.

**Found by** a run with twelve regions, made by a model.

**How it shows.** When one of five nodes died, the others had 4, 3, 3 and 2 regions.

**Cause.** Both the first deal and that of a dead node's regions began with the first node.

**Fix.** Each of those regions goes to the live node that has the fewest.

**Tests.** `TestTheRegionsOfAbsentNodesGoToThoseWithTheFewest` in `internal/center/ledger`.
