# U15: `init --serve-tls` wrote no tokens for loopback hosts

**Status:** fixed.

**How it showed.** `init` said that the tokens were in `clients/`, but there were none. The nodes took only client certificates, so a rehearsal on one machine could not use the commands for real hosts.

**Cause.** A node got tokens only if its address was beyond loopback.

**Fix.** A node that serves TLS gets them too. A group that already takes only certificates stays so.

**Tests.** `TestLoopbackNodesGetTokensOnlyIfTheyServeTLS`, and the rehearsal in `TestTheGuideOnHosts`.
