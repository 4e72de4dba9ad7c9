# D45: root clients' keys fill the spool and the center

**Status:** partly fixed: what they take of the link and of the center's disk is open.

**Found by** a model's reading of the fix for [F6](F6-shared-ids.md), which caused it. Two tests had shown it, and their workloads were changed so that they passed.

**How it showed.** A simulated region with 1 MiB disks and a cut link got 1,500 root clients a minute that set no span flags. It pushed back after 6 minutes.
Once the link healed, the center expired the first windows to make room.

**Cause.** Such a client may be Zipkin's, so its key is in the model, and no longer in the reserve. Keys could take what the models left of their room, but models could not take the keys'.
The center also keeps each such key in the model's guide and with its sums.

**Fix.** The keys in a spooled model count against the keys' room, and the spool's default bound grows by them. That region now pushes back after 17 minutes, for its keys.

**Cost.** The bound that `status` shows moves with the spool's keys. Spool entries have one more field.

**What is left.** A `spool_bytes` that is set bounds the models with their keys. Each such client takes about 16 bytes of the model's budget, and about 140 at the center, of which 54 last as long as the window's record. Since [blocks](../history.md), that is about two days by default, where it was 14. A center at its byte limit then keeps less history, and shows the rest as expired.

**Tried.** We made each field of a list of ends only as wide as its list needs. That helps the bytes that last longest, but not enough: the failing test leaves about 20 bytes for each client.
These are the bytes for each of 20,000 root clients in one model:

| | 1672ed94 | Now |
|---|---|---|
| On the link | 13 | 16 |
| The stored model, with its query index | 52 | 87 |
| Its two ends, with the sums | 64 | 54 |

No encoding can remove the key and its check, which are 10 bytes. The ends could be deleted once their joins are final, but a center that loses its etcd data joins every window again from them, so that needs another way to recover first.

**Considered.** A root client whose root server is in another region looks like any root client, and the server like any root server. So something of every such client must reach the other regions.

| Way | Why not |
|---|---|
| Ship the key only if the shard has seen ids shared, or the client has a peer, or its id is its trace's | Each brings back a case of F6: a wrong answer with no mark |
| None for a client that a server in its piece answered | That server may be the child of one that shares the id elsewhere |
| Ship a few keys, and mark the window if one finds a server | It marks what is exact now, and misses rare calls |
| Ship only the 4 bytes of the ask | The client's own region would answer it, so the center would store as much. It takes a second round of asks, for the servers that were found, which is a new protocol |

**Tests.** `TestKeysInModelsTakeTheKeysRoom` in `test/sim`. Expected to fail, with their first workloads: `TestKeysThatCannotBeSentPushBack` there, and `TestACachedSearchSeesKeysThatComeLater` in `internal/center/query`.
