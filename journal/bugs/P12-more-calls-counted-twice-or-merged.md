# P12: other calls that count twice, and other peers that merge

It was also reported as S10 and P7+.

**Status:** partly fixed. Topics of one name on two clusters of one system still merge.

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

**The fix of the last two rows.** A call to a database or a topic is stored under its name, with its system as a dimension. Rows with a topic have a new hidden dimension for that.
The center learns which systems each name has, and a reader adds the system only to a name that has two. So no other node is renamed, and the order of the regions' deliveries does not matter.
A table maps the spellings of one product to one system, which keeps a mapper with its driver, and old conventions with new. An unknown name is no system, as `jms` or `celery` may stand for any broker.
New sums repeat the other system of a shared name, so history stays apart after a migration.

| Option | Why not |
|---|---|
| A system in every name | It renames the nodes that users' dashboards select |
| Decide when the sums are made | Two regions that deliver at once would both take the plain name, and joins would have to withdraw under the name of that moment |
| Tell brokers apart by `server.address` | The producers and consumers of one cluster name different members of it, so every topic would fall apart |

**Cost.** A node's name changes when a second system starts to use it. A query reads each block of calls once more while any name is shared; that was not measured.

**Found on the way.** [Y120](Y120-fit-fails-under-a-tight-budget.md).

**What is left.** Two clusters of one system. Also, the center forgets a shared name once no system has used it for a day, and its history is then one node again.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` and the tests of `stores_test.go` in `internal/center` have the fixes, as do `remainders/one_call_counts_more` and `remainders/two_peers_merge` in `test/cases`.
`TestTopicsOfOneNameOnTwoClustersOfOneSystemAreToldApart` is expected to fail.
