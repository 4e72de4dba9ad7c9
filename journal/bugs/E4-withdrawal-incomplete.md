# E4: a withdrawn certificate keeps some access

**Status:** fixed.

**Found by** a model's reading of this journal ([credentials](../credentials.md)).

**How it showed.** With the list deleted, a running node admits the certificate again.

**Cause.** A missing list read as empty. etcd looked at the list only in a handshake, and only if it was there at the start.

**Fix.** A running node keeps every withdrawal that it has read. The members of a group pass the list on, checking its signature, and each keeps a copy in its directory. We serve the raft port ourselves, with the rules of the peer port. A voter that shows only a withdrawn certificate is removed from etcd, which ends the connections that etcd dialled to it. The file beside `ca.crt` is still trusted for where it is, as that certificate is.

**The commands.** This file was closed while `status`, `export`, `check` and `load` still read no list. They sent their token to a node whose certificate was withdrawn, and believed its answers.
They now refuse what `ca.crl` beside `--ca` lists, by the nodes' own check, and `init --withdraw` writes that file into `clients/` too. A flag for the list was not added, as one more flag is one more to forget.
They also refuse to send a token to another machine without TLS, which a forgotten `--ca` used to do.

**Cost.** A withdrawal cannot be taken back by deleting the file. One node of each group must still be given it.

**What failed.** etcd's `CutPeer` and `MendPeer` cannot be called twice: the voter then never stopped. Restarting every voter at a withdrawal would make an outage of each sender's certificate.

**A leak that the raft port brought.** In two of three runs of the package's tests under the race detector, and in neither of two without it, something went on reading a stopped node's certificate every 5 s.
A dump of the goroutines at the end showed a connection's watcher, and etcd's handler of `/version` waiting for a lock. The port outlives etcd's database for a moment. A request in that moment panics with the lock held,
`net/http` recovers, and the next request waits for good. It kept the stopped etcd in memory, and its watcher alive, since a connection is reported as closed only when its handler returns.
The port now answers 503 once etcd is stopping, and its watchers end when it closes. Three more such runs left no goroutine. Closing the port first would not cover an etcd that stops by itself, as a removed member does.
`TestARaftPortAsksNothingOfAStoppedEtcd` and `TestAClosedRaftPortWatchesNoCertificate` failed before.

**Tests.** `TestAWithdrawalAtOneNodeClosesEveryRaftPort`, `TestAWithdrawalHoldsAfterAStartWithoutTheList` and `TestAVoterWhoseCertificateIsWithdrawnLeavesEtcd` in `internal/node/coord`. `TestAWithdrawalOutlivesItsFile` and `TestOnlyTheAuthoritysListIsLearnt` in `internal/node/pki`.
`TestCommandsRefuseANodeWhoseCertificateWasWithdrawn` and `TestCommandsSendNoTokenToAnotherMachineWithoutTLS` in `cmd/tracefold`.
