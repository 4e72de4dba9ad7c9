# Keys that are dropped later

**The problem.** An operator finds e-mail addresses in a trace, adds the key to `drop_keys`, and restarts the edges. The center went on showing them, for 48 hours in traces and for two weeks in any dimension that they had fed ([N4](bugs/N4-credentials-reach-the-center.md)).

## How the center learns of a key

| Option | Verdict |
|---|---|
| A `drop_keys` setting on the center, as first proposed | A second list to keep in step, on every center node, and a restart of each. One node that lacks it leaks |
| The spool entry carries the keys | They would come only with the next window, behind any backlog |
| **The heartbeat carries them** | It is stored already, and comes every 2 s. Each region's keys apply to its own data |

## Hiding or erasing

| Option | Verdict |
|---|---|
| Rewrite the stored files with `model.Without` | It erases. But a region's two days are 2,880 models with their guides and sums, and roll-ups cannot be made again once their models have expired. The center's files are also about to be redesigned |
| Call `model.Without` as a model is opened | A query about one service would read and encode each whole model, and lose its guide |
| **Hide each part as it is decoded** | Chosen. A service's rows, values and profiles are changed as they are read, and so are blocks of sums and pieces of real traces. Cached answers are keyed by the lists |

So the old values stay on the center's disks until they expire, and show again if the key leaves the list. A mistake in the list therefore costs no history.

## Dimensions

A row does not say which attribute gave it a value: `http.route` may have come from `url.path`. Hiding every dimension that a key may feed, for all time, would take routes from a region that has always dropped `url.path` and always sent `http.route`.
So the center notes the first window that it got after it heard of the key, and hides such dimensions only before that. The rows are marked unknown, and their spans still count.
A first list, from a new region, an upgraded one or a rebuilt center, is taken to have always held. Otherwise an upgrade would blank the routes and peers of all history. Attributes and real traces need no such time, so they are hidden in that case too.

**What failed.** Rows of calls that are filed under a peer's name were first left out, as mere copies of those under the caller. The service graph then lost the edge from each topic to its consumer, which it reads from there. They now move to `(other topics)` or `(other peers)`.
Real traces first took the lists from the node's cached view of the ledger, which is empty for a moment after a start. They now wait for a current one.

**Checked** on real processes with nine keys: 19 requests to the API, PromQL, Jaeger and the UI showed a value before the drop, and none after it. Counts of spans and calls were unchanged.

**Cost.** Not timed. Without dropped keys it is a look-up for each file, and one more round trip to etcd for a query about real traces, whose pieces are also parsed once more. With them, each service's table that may have such a key is encoded once more when its model enters the cache.
