# P7: two databases of one name were one node

**Status:** fixed.

**Found by** a model, from a report against Tempo (grafana/tempo, issue 1704).

**How it showed.** A service made 30 good calls to index 0 of one Redis server, and 10 failed calls to index 0 of another. The graph had one node, `0`, with 10 of 40 failed.
The same went for two servers with a database `app`, and for all spans that name only their system.

**Cause.** A database was known by its name alone, and its rows did not have its server.

**Fix.** Its rows have the server as `peer.service`, with the port, and the node is `name@server`. If the span names no database, numbered servers count as one pool.

| Option | Result |
|---|---|
| Add the server only to an index | Free, and renames almost nothing. But `app`, `postgres` and `default` still merge |
| Add it once a second server has been seen for a name | Renames only what is ambiguous. But a node's name then depends on what else ran that day, so an alert on production breaks when staging starts |
| Always add it, exactly | The reference workload spreads each query over 8 shards, with no database name. At 50,000 spans/s, a minute's model grew from 8.1 to 8.5 MB, and the fitters' heap from 1.0 to 1.3 GB (one run each) |
| Always add it, but fold a pool's numbers | Chosen. The same minute takes 8.2 MB, as the names of rows are longer, and 1.0 GB |

**Cost.** Queries that name a database's node must change, as the changelog says. A named database on many servers has a row for each, within the usual caps.
Two unrelated servers that differ only by a number merge if their spans name no database. Spans of one database that give its server in different ways make several nodes.

**Found later.** Some drivers give only the socket's address, as `network.peer.address` or an older name, and two such servers were still one node. That address is now the last resort.
Only calls that name no peer read it, so a server's clients and the pods behind a name make no new rows.

**Tests.** `TestADatabaseIsItsNameAndItsServer` in `internal/center`.
