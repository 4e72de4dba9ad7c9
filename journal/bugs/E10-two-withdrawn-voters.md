# E10: of two withdrawn voters, one goes on getting etcd's writes

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two of three centers' certificates were withdrawn. 50 s later the third still had raft connections to one of them. A withdrawn voter also advised starting its healthy peers on an empty disk.

**Cause.** Only a member's removal ends the connections that etcd has dialled, and `expel` keeps a majority of members. A voter that refused the handshake counted as absent, with the usual advice.

**Fix.** A voter that cannot remove a withdrawn member stops its own etcd (`coord/raftport.go`). A waiting node names the voters that refuse its certificate, or whose certificates are withdrawn, and then blames no disk.

**Cost.** With most voters withdrawn, the group is down until they have new certificates.

**Left as it is.** Withdrawn voters that never got the list still trust each other, and if they are a majority they can run a group of their own. No node that has the list talks to them.

**Tests.** `TestTwoWithdrawnVotersGetNoMoreWrites` and `TestAVoterThatIsRefusedBlamesNoDisk`, which failed before.
