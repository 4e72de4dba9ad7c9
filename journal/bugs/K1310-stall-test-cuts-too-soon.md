# K1310: the test of a stall of etcd cut a node off before it had heard of the others

**Status:** fixed. The test was wrong, and the system was not.

**Found by** repeating the packages' tests on starved cores.

**How it showed.** `TestNodesHaveTimeToRegisterAgainAfterAStall` failed with "0s after the stall, only these are live", in 25 runs of 3,000 on two busy cores.

**Cause.** It joined three nodes and cut them off at once. The first node's watch had sometimes not yet told it of the others, so it could not go on counting them as live.

**Fix.** The test waits for that state before the cut, and so does `TestANodeWhoseRenewalsAreAlwaysLateStillSeesDeaths`, which begins alike. No check changed. Both then passed 3,000 runs of 3,000.
