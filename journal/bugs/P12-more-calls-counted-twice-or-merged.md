# P12: other calls that count twice, and other peers that merge

It was also reported as S10 and P7+.

**Status:** open.

**Found by** a model's independent test of the fixes to P5, P6 and P7, on real processes.

| Input | Got | Right |
|---|---|---|
| An ORM's client span, an internal span under it, and the driver's client span under that | Two calls to the database | One |
| Two sibling server spans of one name, under one client | Two requests | One |
| Spans for each message of a batch that name no operation, as Azure's SDKs make | Each is a call, beside the send | Only the send |
| Two databases that differ only in a connection string, or in their system | One node | Two |
| Topics of one name on two brokers | One node | Two |

Counts of spans are right in each.

**Fixed so far.** The first three rows. A shard tells a mapper from its driver, and two layers from a hedged request, by their instrumentation scopes. Azure's spans of messages are known by their names.
A database's server is also read from its connection string.

**What is left.** A system or a broker in every name would rename the nodes that users' dashboards select. Adding it only where two collide would part a mapper from its driver, and old conventions from new, as they spell one system differently.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` and `remainders/one_call_counts_more` in `test/cases` have the fixes. `remainders/two_peers_merge` shows what is left.
