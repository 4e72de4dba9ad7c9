# L171: a drained edge could take the second copy of the last frames with it

**Status:** fixed.

**Found by** `TestAnOperatorsStepsLoseNothing`, with seeds 9122 and 9112.

**How it showed.** An edge of three left, and another was replaced a second later, as all were ready. One acknowledged profile was lost, in a marked window. With the other seed, the edge that had left was never removed.

**Cause.** Writers still made the draining edge a third holder, and any two holders acknowledge a frame. So the last frames could be on that edge and just one other, though the drain had counted two holders that stay.

**Fix.** Beside two nodes that stay, no segment has a draining holder. A drain waits until the open segments that have one are closed.

Seed 80 then showed the same for an edge that was killed and forgotten without a drain. So `forget` waits up to 20 s for running nodes to close such a segment, and then asks to be repeated.

**Cost.** While one edge of three drains, segments have two holders, as they will once it has gone. A slow one then delays acknowledgements.

**Tests.** `TestNoOpenSegmentKeepsADrainingHolderBesideTwoThatStay` in `internal/edge/segment`, and `TestANodeIsForgottenOnlyOnceItsOpenSegmentsAreClosed` in `internal/node`.
