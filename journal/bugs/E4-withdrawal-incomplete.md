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

**Tests.** `TestAWithdrawalAtOneNodeClosesEveryRaftPort`, `TestAWithdrawalHoldsAfterAStartWithoutTheList` and `TestAVoterWhoseCertificateIsWithdrawnLeavesEtcd` in `internal/node/coord`. `TestAWithdrawalOutlivesItsFile` and `TestOnlyTheAuthoritysListIsLearnt` in `internal/node/pki`.
`TestCommandsRefuseANodeWhoseCertificateWasWithdrawn` and `TestCommandsSendNoTokenToAnotherMachineWithoutTLS` in `cmd/tracefold`.
