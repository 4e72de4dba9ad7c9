# U15: `init --serve-tls` writes no tokens for loopback hosts

**Status:** fixed.

**Found by** a model that followed the manual.

**How it shows.** It says that the tokens are in `clients/`, but the nodes take only client certificates.

**Cause.** A node got tokens only if its address was beyond loopback.

**Fix.** It gets them whenever it serves TLS, also if a later `init --serve-tls` turns that on.

**Cost.** None.

**Tests.** `TestLoopbackNodesGetTokensOnlyIfTheyServeTLS` and `TestNodesThatBeginToServeTLSGetTokens` in `internal/tools/cluster`.
