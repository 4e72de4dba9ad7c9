# B760: the operator's commands crashed if they could not use the node's certificate

**Status:** fixed. Release 1672ed94 has it.

**Found by** a model, which ran `upgrade finish` with the certificate of another role.

**How it showed.** `upgrade`, `voters`, `drain`, `forget` and `leave` ended with a stack trace and `panic: peer: a real network needs credentials`. A key that is missing or cannot be read takes the same path. Nothing in the group was changed.

**Cause.** `node.Dial` made its client before it looked at the error from loading the credentials.

**Fix.** It returns that error, which names the file. The only other such client on a real network, the node's own, already did.

**Tests.** `TestACommandSaysThatItCannotReadTheNodesCertificate` in `internal/node`.
