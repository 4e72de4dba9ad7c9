# B13: a grown group's first voter opens a second group after it loses its disk

**Status:** open. It is B5 by another trigger.

**Found by** an independent test of the fixes to voters, run by a model.

**How it shows.** The voter still had its `node.yaml` from before the group grew. Two thirds of every later window were lost, marked, and `status` said 1 of 1 up (2 runs of 2).

**Cause.** By reading: the grown list is stored only on the lost disk (`coord/growth.go`).

**Tests.** Expected to fail: the script `voters/grown_voter_wiped` in `test/cases`.
