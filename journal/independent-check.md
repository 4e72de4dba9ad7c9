# A second independent check, of the redesigned parts

The commit, admission, joins, shared values, history, running sums and search were all redesigned at once. [The first check](fault-check.md) has traces too plain to judge most of them.
So a model that wrote none of the product's code wrote new senders and oracles from the manual, and ran them against real processes.
They are throwaway scripts, and are not in the repository. The builds were from d7be780b to a224c063. The machine was heavily overloaded, so speed is not judged.

## The method

The senders make traces up to four services deep, with calls across regions, a tenant for each trace, a pod for each service and an order id. Each span is batched apart from the rest of its trace.
About 4% of the spans come late, by up to 100 s, and some whole traces are early or very late. In most runs a tenth of the spans are sent again in another batch, and so are some whole requests.
The record has when each span was first sent and first acknowledged. Windows last 5 to 20 s. Some runs add `tracefold load` to make the models large, and `tracefold check` judges that part.

| Promise | How it was judged |
|---|---|
| Counted once | During the faults, no answer has more than was sent, and no unmarked window lacks what was due. In the end each window's rows, the timeline and the profile totals equal the record |
| Once and in order; gaps show | Windows adjoin, are applied in order, and never go back at any center node. A gap adds nothing to an answer |
| Bounded error | p50 and p99 of each row are within 1.1% or the declared error, and those of each operation in an export within 1.1% |
| Spool, then push back | Every refusal is retryable, every request is taken in the end, and nothing is lost when the spool fills |
| Nothing invented | An export has each value as often as its service and window had it, and no value that its operation and status lacked there |
| Calls and shapes | `edges` equals the record, and an export has exactly the trees that were sent, across regions and seals |
| All interfaces agree | Over random ranges, the API, PromQL, Jaeger's dependencies, and the UI's services, values and profile equal the record |
| Search | It finds only what was sent. It finds all that was acknowledged, unless the answer admits that it did not cover that time. A real trace equals what was sent. No credential or dropped key is found or shown |
| Fresh | Only by `tracefold check`, in the runs that have it |

## The runs

| Faults | Result |
|---|---|
| 56 kills, pauses, wipes, restarts of whole groups and link cuts, just after seals, aimed at leaders, shippers, other edges and center nodes, in two and three regions | Exact. Of 169,188 regenerated spans none was a fragment, and 15 had another tenant than their parent |
| 22 more, on a link of 3 Mbit/s with a spool of 2 MiB | Counts, calls and shapes were exact. Values were given up, and flagged. `tracefold check` had not finished after ten minutes, most of them spent on the marked edges, and was stopped |
| Nine power cuts just after seals, on file systems that then dropped unsynced writes | Exact, for 2 million spans |
| Floods of the `reference`, `messy` and `cardinality` workloads on one core, with windows in `scratch/`, and the leader killed | Right, for 16 million acknowledged spans. The light services were not coarsened. In the last flood the queries over all services passed their memory limit, so only `tracefold check` ran to its end |
| Center nodes killed, paused and wiped while blocks were made and models expired | Counts and calls were exact |
| The frozen data of two releases, compacted while the center was killed, with spans up to 23 hours late | Stored answers did not change, and the late spans were exact |
| The bucket paused, and the center rebuilt from it | Exact |
| An upgrade from 732badbd under load, with one link cut | Counts and calls were exact. 28 client spans, in windows that the old release sealed, stayed fragments in the export. One key's counts by value and window were off by 104 of 32,026 spans; whether only in the old release's windows was not checked |
| Four of seven edges wiped while models were spooled | Models were lost, and every short count was marked |
| Four of seven edges declared lost, and brought back | No count was short. About 0.3% of the spans counted twice, and those answers said that some may. The run has resends, so it cannot tell those from [C16](bugs/C16-reread-after-lost-fingerprints.md) |
| The etcd data of a region deleted, and then the center's | Counts were exact. Some calls were not joined, and `edges` said so |
| A region rebuilt or restored, and the same requests sent again | Two bugs, below |
| 595 searches for values of each type and place, and for secrets, before and after a restart and a new dropped key | No secret was found. The double 1e21 is not found by the text `1e21` |

## What it found

**The center's copy of digests was not asked when it mattered most.** After a rebuild, a request that was sent again counted twice if it came in the first seconds, as a retrying Collector's does.
So did some that came while the shipper or a center node was being replaced. Ten requests counted as 20, and as 15 to 19. A moment without a connection was taken for a cut link.
Commit d5686cf0 fixed that. Then all seven moments that were tried counted 10 of 10, in two runs, and the larger runs had exact counts.

**An export leaves calls unjoined around a rebuild,** though the service graph joins them. That is [F27](bugs/F27-export-parts-calls-at-a-rebuild.md).

## Wrong guesses

The UI's counts by value and its profiles seemed too high once models had expired. They are widened to the stored steps, and the page says so from another route than the one that has the counts.
With the widened range they were exact.

## Not checked

Wrong clocks, partitions within a group, damaged files, Zipkin's shared ids, search's structural queries, TLS, and any load near the target. Consumers and gRPC were sent only by `tracefold load`.
