# E4: a withdrawn certificate keeps some access

**Status:** partly fixed: a running node keeps every withdrawal that it has read, also while its own certificate cannot be loaded. Open: the raft port, the signature, and a node that starts without the list.

**Found by** a model's reading of this journal ([credentials](../credentials.md)).

**How it shows.** With the list deleted, a running node admits the certificate again.

**Cause.** A missing list reads as empty, and its signature is not checked (`node/pki/withdraw.go`). etcd looks at the list only in a handshake, and only if it was there at the start.

**Tests.** None shows what is open. `TestAWithdrawalOutlivesItsFile` in `internal/node/pki` shows the rest.
