# D43: `init` gives added nodes voters that are gone

**Status:** partly fixed: a removed host can still get a seat if `init` cannot reach the group.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a dead first node's seat had gone to another, added nodes got the dead node's list, and never joined. And when a group grew from one voter, a removed host got a seat, which stopped the region ([B18](B18-growth-with-a-host-absent.md)).

**Cause.** `init` copied the group's first directory, and seated the first hosts in the list.

**Fix.** It takes the list that all of that list's own voters have, and refuses, naming two that differ, if there is no single such list. Added hosts get the new seats before older ones (`cluster/grow.go`).
Before an older host gets one, `init` asks the group's voter, with that node's certificate, which nodes were forgotten, and passes those over.
On real processes a group of two, one of them forgotten, kept one voter with its next host, and took three live ones with the host after that.

**Cost.** In that case alone `init` uses the network, and waits for up to 5 s.

**Left as it is.** An `init` that gets no answer says so, and cannot tell a removed host from a live one. Nor can it if the node was never forgotten. If a group of two hosts, one of them removed, gets only one more, the removed one still gets the third seat. The group then runs with two of three voters.
Deleting the removed node's directory and giving its place in the list to the new host avoids that.

On real processes, the new node waited until the first was restarted with the new list, as `init` says to do. The region was then down for 3 windows of 5 s, marked, and lost no span.

**What was tried.** Giving seats only to added hosts passes the test below, but a group that grows one host at a time then keeps one voter for good, which is [B5](B5-no-spare-voter.md) again (`TestAGroupOfOneGrowsItsVoters` failed).
The two cases give `init` the same flags and the same directories, so no rule of its own is right in both. `forget` cannot leave it a note, as it runs on a node's host.

**Tests.** Expected to fail: `TestARemovedHostGetsNoSeat`. For the fix, `TestTheVotersOfAnAddedNode` and `TestAHostThatItsGroupHasForgottenGetsNoSeat`, which fail without it, and `TestLostLeaseAndForgottenNode` in `internal/node/coord`.
