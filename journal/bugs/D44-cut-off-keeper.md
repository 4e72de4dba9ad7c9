# D44: a center's keeper that was cut off from its peers kept the role

**Status:** fixed.

**Found by** `TestARolesHolderFails/keeper,cut`, written and run by a model.

**How it showed.** The keeper lost its peer connections, but not etcd's. Windows went on arriving through the other centers. Cut calls were not joined while that lasted:
33 of 330 and 14 of 280 were still missing after the check's wait (2 runs of 2).

**Cause.** The role was kept by the lease alone. A step that failed was tried again by the same node for ever.

**Fix.** A keeper gives way once a step has failed for 30 s, if another center is live. It first lets its other steps finish, so that a slow one is not begun again for ever.

**Cost.** While a step fails on every node, the role moves about every 30 s, and joins wait for the slowest step under way.

**Tests.** `TestAKeeperWhoseStepKeepsFailingGivesWay` in `internal/center/ledger`, and the row above.
