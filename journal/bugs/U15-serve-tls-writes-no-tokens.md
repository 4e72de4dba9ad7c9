# U15: `init --serve-tls` writes no tokens for loopback hosts

**Status:** open.

**Found by** a model that followed the manual.

**How it shows.** It says that the tokens are in `clients/`, but the nodes take only client certificates.

**Likely cause.** A node gets tokens only if its address is beyond loopback.

**Tests.** `TestLoopbackNodesGetTokensOnlyIfTheyServeTLS` in `internal/tools/cluster`.
