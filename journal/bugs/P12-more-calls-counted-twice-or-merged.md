# P12: other calls that count twice, and other peers that merge

**Status:** fixed.

**Found by** a model's independent test of the fixes to P5, P6 and P7, on real processes.

| Input | Got | Right |
|---|---|---|
| An ORM's client span, an internal span under it, and the driver's client span under that | Two calls to the database | One |
| Two sibling server spans of one name, under one client | Two requests | One |
| Spans for each message of a batch that name no operation, as Azure's SDKs make | Each is a call, beside the send | Only the send |
| Two databases that differ only in a connection string, or in their system | One node | Two |
| Topics of one name on two brokers | One node | Two |

Counts of spans were right in each.

**Cause.** In most, the spans had the deciding fact, and the row or the rule did not look at it: the library, the database's system, its connection string, or the broker.

| Fix | Considered |
|---|---|
| A client of the same database is part of the call above it, through internal spans too. A mapper that names only the system is a wrapper, so the call counts for the database that its driver names | The old rule took a query under an internal span for a callback's. Such a query then counted with the one above it, until [P17](P17-callback-query-not-counted.md). Topics keep the old rule, since a producer's callback does send again |
| Sibling server spans of one name are one request if their scopes differ | Without scopes, or with one, they look exactly like a hedged request, and still count as two |
| Azure's message spans are known by their names | "A producer with no operation, beside a send" would make a row's meaning depend on what else is in its model |
| The host and port of `db.connection_string` are the last resort for the server | A digest of the whole string would split one database by its users and options, and name nothing |
| Calls have the dimension `peer.system`. `edges` and the UI always split by it | Putting it in the node's name would rename every topic. It would also cut the path from a producer to a consumer that names another broker of the same cluster |
| A topic's rows have the broker as `peer.service` | With a new dimension `messaging.system`, a search by that attribute would find nothing in stored models |

**Cost.** Spans that name their broker's address have a row for each address. The reference workload's name none.

**Tests.** Those in `internal/center/two_libraries_test.go`.
