# E6: groups of the first release stay exposed

**Status:** open.

**Found by** a model's reading of the documents and the tests.

**How it shows.** With no `monitor_token_file`, a sender's token fetches the node's heap profile.

**Cause.** `tls.serve` is off by default, and the monitor's guard falls back on the senders' tokens (`node/guard.go`). Listening everywhere is deliberate (`node/peer/network.go`).

**Tests.** Expected to fail: `TestASendersTokenDoesNotReadANodesProfiles` in `internal/node`. No test shows tokens in the clear, and the listening address.
