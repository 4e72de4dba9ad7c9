# Y6: a shipper or keeper with a slow network does nothing, and keeps its role

**Status:** fixed.

**Found by** an independent test of slow nodes, run by a model.

**How it shows.** With its packets 1.8 s late, data or joins passed three minutes of age.

**Cause.** With a round trip of over 1.65 s, a node doubts its lease before each renewal is answered. That ends its term, while the lease lives on. It then took the role again, and each limit on a stuck role started anew.

**Fix.** A node takes any role whose holder has begun three terms in a row while the node itself was never in doubt. If etcd is slow for all, all doubt alike and the role stays. A term also ends once its node sees that another has taken the role.
Data and joined calls were then at most 80 s old.

**Cost.** The role does nothing for about 10 s before it moves.

**What was not done.** Resigning after each doubt is simpler, but would move every role whenever etcd is slow, and needs a write from the node whose network is bad.

**Tests.** `TestARoleLeavesASlowNodeOnlyForASoundOne` and `TestATermEndsWhenAnotherNodeHasTakenTheRole` in `internal/node/coord`. Also `gray/slow_shipper_keeps_role` and `gray/slow_keeper_joins_nothing` in `test/cases`.
