# D21: stalls on a silent name server or an idle link

**Status:** open.

**Found by** a model's reading of this journal ([voter-recovery](../voter-recovery.md), [fault-check](../fault-check.md)).

**How it shows.** The voter had not joined after 3 minutes. A NAT that forgot the link after 30 s delayed a window by 17 s. Once each, a voter stayed out for 23 s, a resumed voter vanished, and a model waited 74 s with the link up.

**Cause.** etcd dials for 2 s and a look-up takes 5, and no other call teaches the resolver (`node/peer/resolver.go`). The link turns keep-alives off, as it cannot count them.

**Tests.** None. It was not shown again. The name server and the NAT need a network that the simulation lacks, and the three stalls have no known trigger.
