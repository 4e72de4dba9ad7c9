# E6: tokens cross the network in the clear, and nodes listen on every address

**Status:** fixed.

**Found by** a model's reading of the documents and the tests.

**How it showed.** Any configuration with a token file and no `tls.serve` took its token over plain HTTP from other machines, and logged nothing. The first release wrote
such files, and so did `init --no-serve-tls`. A center whose name resolved to loopback listened on all addresses, on all four ports. With no `monitor_token_file`, a sender's token read the node's metrics.

**Cause.** TLS was a setting that was off by default. Listening everywhere was a guess at what an operator with Debian's `/etc/hosts` wanted, and the raft port had a second, broader copy of that guess.

**Fix.** `config.Load` turns TLS on if a public port is beyond loopback. A node listens on the address that it was given. The new setting `listen` states what the code used to guess,
and a node whose name resolves to loopback logs how to correct that. Only the monitor's token or an operator's certificate opens metrics, profiles and status.

| Option | Verdict |
|---|---|
| Keep plain HTTP for groups that have it, and warn | The earlier choice. It spares their senders a change, but leaves the token readable on the network |
| Serve both on one port | It protects nothing, as a sender that is set up for plain HTTP still sends its token so |
| Decide for each port | A loopback port would stay plain beside one with TLS. With no token file it would then admit nobody or everybody, so one rule for the node is simpler |
| Delete `tls.serve` | Files have the key, and TLS on loopback is useful on a shared machine and in tests. It now means only that |
| If the name is loopback, listen on the address that routes to another voter | Another guess. A lone center knows no other host, and a node would need a second listener to reach itself by name |

**A wrong guess.** This file used to say that only groups of the first release were exposed. Any file without `tls.serve` was.

**What failed.** `init` first stopped writing `tls.serve`, so a file that was later moved to loopback lost its TLS. Setting it in the layout then gave TLS to the simulation's nodes. It is set as the file is written.

**Cost.** Plain senders need `ca.crt` at the upgrade, and a host whose own name is loopback needs `listen` or a corrected `/etc/hosts`. The audit tool and the drills had relied on plain HTTP, and now use TLS.
So had the scripts that reproduce faults; [this patch](E6.fault-scripts.patch) changes only their transport.

**Deleted with it,** as they only served programs of earlier releases: the heartbeat's `ask_clock`, replies of version 1 about real traces, the center's longer idle limit, and `status --dir`.
The Collector's `TRACEFOLD_PLAIN` stays, because edges on loopback are still plain.

**Tests.** `TestTLSIsOnWheneverAPublicPortIsBeyondLoopback`, `TestAGroupOfTheFirstReleaseTakesNoTokenInTheClear` and `TestOnlyTheMonitorsTokenReadsANodesMetricsAndProfiles` in `internal/node`.
`TestANodeListensWhereItWasToldTo` in `internal/node/peer`.
