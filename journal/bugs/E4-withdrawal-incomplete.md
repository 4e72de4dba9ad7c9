# E4: a withdrawn certificate keeps some access

**Status:** open.

**Found by** a model's reading of this journal ([credentials](../credentials.md)).

**How it shows.** With the list deleted, a running node admits the certificate again.

**Cause.** A missing list reads as empty, and its signature is not checked (`node/pki/withdraw.go`). etcd looks at the list only in a handshake, and only if it was there at the start.

**Tests.** Expected to fail: `TestAWithdrawalOutlivesItsFile` in `internal/node/pki`. No test shows the raft port and the signature.
