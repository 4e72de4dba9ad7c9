# D141: a dead center node's regions go to the busiest nodes

**Status:** open.

**Found by** a run with twelve regions, made by a model.

**How it shows.** When one of five nodes died, the others had 4, 3, 3 and 2 regions.

**Likely cause.** In `Ledger.Elsewhere`, both the first deal and that of a dead node's regions begin with the first node.

**Tests.** None. That run used unreleased work, and the code here was only read.
