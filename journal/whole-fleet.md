# Does the center keep up with the fleet?

## The question, written before the run

On one machine we can only replay stored models into a center. There the busiest of five 4-core nodes needs about 200 of its 240 CPU-seconds a minute. That leaves four things open, and twelve live regions need 120 cores for their edges alone.

1. Live regions all seal in the same second, and then answer for their keys over slow links. Do five 4-core nodes keep data 100 s old, when every copy also costs them a network stack?
2. Does one node upload 220 GB an hour to a bucket beside that work? And what do 50 operators wait, once older files are read from the bucket?
3. Is a real order found within 1 s, when twelve busy regions are searched at once?
4. Does the center catch up after edges die, a link is cut and one of its own nodes is killed, with every count exact?

The smallest cluster that answers this has 82 machines and 247 cores.

| Machines | Cores each | Role |
|---|---|---|
| 60 | 2 | Twelve regions of five edges, which is [the smallest that held](small-region.md) |
| 5 | 4 | The center, with `memory_bytes: 12GiB` |
| 12 | 8 | One region's senders each, and afterwards its `check` |
| 1 and 3 | 4 and 1 | SeaweedFS. One machine's disk would hold only six minutes |
| 1 | 4 | `bench/operators` and `bench/searches` |

The load lasts 14 minutes. The operators begin after four, and the faults after seven. Three regions each lose an edge, a fourth loses its link for two minutes, and a center node is killed for one. In the last two minutes, five more operators ask the heaviest queries.
The scripts are first tried with nodes as processes, at a low rate, through to `check`.

## The first run, at 5b2ba079

**Five 4-core nodes do not keep up.** The seed was 70801, and each center node had 24 GB of free disk, which holds about four minutes. Traffic ran through tunnels, which took about half a core from a center node.
Each edge could send 20 Mbit/s to the center, with a round trip of 150 ms. Each center node could send that much to a pair of regions.

| Minute | What happened |
|---|---|
| 0 to 14 | The regions took all of 6 million spans/s: 5.16 billion, with none unanswered |
| 4 to 7 | The bucket took no object, by a mistake of ours in SeaweedFS's ports. The rehearsal was too small to fill a volume |
| 4 to 15 | 50 operators. Five of them asked about the trees and attributes of three minutes. Five heavy ones joined for the last two minutes |
| 8 | Three regions each lost an edge, and one of those came back after a minute. A fourth lost its link for two minutes |
| 10.5 | A center node was killed, and started again after a minute |
| 29 | We stopped the run, with one region still four windows behind |

| | Before the planned faults | The whole run | Target |
|---|---|---|---|
| Data age at nodes with two regions | **115 to 141 s** | **to 962 s** | 100 s; 120 after a death |
| At nodes with three | **124 to 176 s, and rising** | **to 1,127 s** | |
| One service, p50 and p99 | 45 and **478 ms** | 81 and **2,068 ms** | 100 ms |
| The overview's services, p99 | 359 ms | **1,372 ms** | 500 ms |
| Its changes | **683 ms** | **11.6 s** | 500 ms |
| Jaeger's whole graph | 378 ms | **4.4 s** | 500 ms |
| Two rules over all services | **1,085 and 1,683 ms** | **2.4 and 5.0 s** | 500 ms |
| 20 regenerated traces; 20 failed ones | **1.6 s; 5.3 s** | **4.8 s; over 30 s** | 500 ms |
| Requests of the 45 operators that failed | 0 of 6,405 | **45 of 19,403** | 0 |

The first column has the first five whole windows, and the operators' first three minutes. Their "hour" thus had at most five minutes of data. Their answers were only checked for their form.

| Searches of real spans: found, median and worst | Until the second whole window was sealed | After that | Target |
|---|---|---|---|
| One id | 18 of 18, 0.57 s, **1.01 s** | **24 of 54, 4.2 s, 5.4 s** | 1 s |
| 20 traces of a tenant, over 100 ms | 9 of 9, 1.3 s, **4.2 s** | **24 of 27, 4.3 s, 6.7 s** | 2 s |
| 20 of one service below another | 8 of 8, 1.4 s, **2.1 s** | **25 of 27, 4.7 s, 9.0 s** | 2 s |

Each search that missed its id failed, or said that it had not covered that region.

**`check` did not finish in any region,** because of [D143](bugs/D143-small-reads-from-the-bucket.md). So only totals were compared. In each of the eleven regions that had caught up, the center had exactly the spans that were acknowledged, 4.73 billion in all.

### What it showed

- **Four cores carry two regions, not three.** A node with two used 2.2 to 2.8 cores with the operators, and one with three used all that it was given. Replays had left out the network, the copies, and the patching of names.
  A model took about 30 CPU-s, and the profile is as flat as on one machine. Queries took about a tenth of the CPU.
- **Overload fed on itself** ([D142](bugs/D142-regions-stampede.md)). The first delivery timed out in minute 7, before any planned fault. The death then made it worse ([D141](bugs/D141-dead-nodes-regions-dealt-unevenly.md)).
- **Searches failed while the links were mostly idle** ([D140](bugs/D140-searches-wait-behind-keys.md)). One region has too few keys to show that.
- **Even an idle center would miss 100 s.** The median commit took 15 s after the seal at 80 s, and the model must still cross.
- **A region's minute took 284 MB** in each copy, before its model is made lean. One node uploaded that, and caught up about three minutes after the bucket came back.
- **Flags make queries of calls dearer.** Once some windows had given up keys, working out which calls to mark took 5% of three nodes' CPU. We did not change that.
- **The edges** flagged 9 of 84 windows before the faults. After a death they pushed back for several windows.

## The second question, written before the second run

Five nodes did not keep up, and the first run found four bugs. With those fixed, do seven nodes, which have two regions each even while one is away? Are real orders then found, and can `check` read history from the bucket?
The other machines and the faults stay the same. The load lasts 11 minutes, with operators after two and faults after five.

**That run was not made,** for lack of time. So the four fixes have not been measured at this size. In the first run, one heavy PromQL query that timed out was answered with status 500, which we did not look into.
