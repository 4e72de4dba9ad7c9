# P4: spans with a renamed attribute lack their dimension

**Status:** fixed.

**Found by** a model's reading of what users of other systems reported.

**How it showed.** Thirty calls ended `UNAVAILABLE`, ten under each of three names of the RPC status. A filter found 20. The ten under the stable name, `rpc.status_code`, had no status at all.

**Cause.** The table of names in `span/dimensions.go` stopped at an earlier release of the semantic conventions.

**Fix.** Every rename in the conventions' [schema 1.45.0](https://github.com/open-telemetry/semantic-conventions/blob/main/schemas/1.45.0) was compared with the table. That added:

| Name | Gives | Since |
|---|---|---|
| `rpc.status_code` | The RPC status. PromQL takes `rpc_status_code` too | 1.45 |
| `messaging.system.name` | The topic of a span that names none | 1.45 |
| `db.elasticsearch.cluster.name`, `db.cassandra.keyspace`, `db.hbase.namespace` | The database | Replaced in 1.27 and 1.8 |
| `db.redis.database_index` | The database | Replaced in 1.26, by the changelog and not the schema |
| `tls.client.server_name` | The peer | Replaced in 1.27 |

The last three rows are not other names of their dimension in filters, since `db.cassandra.keyspace=shop` must not match a PostgreSQL database of that name.
The list of attributes that restate an outcome, and so are never shown as its cause, now asks this table and has no names of its own for a status.

**Options that lost.** Renaming the dimension to `rpc.status_code` would have split every stored series. `net.host.name` became `server.address` only on servers, which have no peer, so it is not read.

**Not done.** Values that the conventions respelled, such as `mssql` to `microsoft.sql_server`, stay as they were sent. Mapping them would rename series that dashboards already use.

**Cost.** Spans that wait in segments at the upgrade may have one of these values left out, and their rows are then marked unknown.

**Tests.** `TestEveryNameOfAnAttributeGivesTheSameRow` and `TestAFilterMayUseTheStableNameOfTheRPCStatus` in `internal/span`.
