# E6: groups of the first release stay exposed

**Status:** partly fixed: tokens in the clear and the listening address are open.

**Found by** a model's reading of the documents and the tests.

**How it showed.** With no `monitor_token_file`, a sender's token fetches the node's heap profile.

**Cause.** `tls.serve` is off by default, and the monitor's guard fell back on the senders' tokens (`node/guard.go`). Listening everywhere is deliberate (`node/peer/network.go`).

**Fix.** A token of `token_file` no longer opens `/debug/pprof/`. It still reads `/metrics`, so that scrapers keep working.

**What is left.** A sender chooses whether it uses TLS. Turning `tls.serve` on in an upgrade would refuse every such sender, and most drop what is refused; serving both would protect nothing. A name that resolves to loopback does not tell which address the others use.

**Tests.** `TestASendersTokenDoesNotReadANodesProfiles` in `internal/node`. Expected to fail: `TestAGroupOfTheFirstReleaseTakesNoTokenInTheClear`.
