# Twelve regions and 50 operators on seven nodes

**The problem.** In [the ninth run](where-the-time-goes.md#the-ninth-run-at-4eb344d4) data was up to 736 s old, one node had three regions' backlogs while others were idle, a rule on the live counts saw 5 of 20 failures in time, and `check` gave no verdict.
We expected to need another order of work at a node. The logs, profiles and goroutine dumps of the next two runs, whose center nodes had 8 cores, showed other causes.

Local figures are from 4 cores of a busy 32-vCPU VM, with the models of `BenchmarkJoins` at 500,000 spans/s. None of these changes had run on separate machines when this was written.

## Where regions deliver

The center deals twelve regions to seven nodes, and again when one dies. That worked. But three regions left their nodes by themselves, since their answers timed out there, and one node ended with four ([D1550](bugs/D1550-a-region-stays-at-an-overloaded-node.md)).

| Regions on a node | A model crossed and was prepared in |
|---|---|
| One | 10 to 16 s |
| Two | 11 to 39 s |
| Three or four | 33 to 50 s |

| Option | Verdict |
|---|---|
| A timeout at a node that is summing models is no refusal | Built |
| A region that did leave goes home once the next node keeps it waiting | Built. It stays with a node that keeps up, so a region can still escape a slow machine |
| Nodes publish their lag, and the center deals regions by it | Not built. Only two nodes of seven have room for another region, and none has after a death |
| Finish one model before beginning the next | Not built. A node's two models arrive within seconds of each other, so the second would end no sooner, and the targets are for the oldest data. Cores would idle in a model's serial steps |
| Take the oldest window first | Not built. A region that catches up after a cut would then starve the fresh one beside it |

## The rule on the live counts

[D800](bugs/D800-live-rules-wait-behind-other-queries.md) blamed queues and the wait for etcd. The rule was simply costly, and `bench alert` gives each of seven nodes 3 s, which makes the 21 s that were seen.
It reads 114 reports of each region, and stepped over every service's name and durations to reach 11 million counts. On separate machines it was 4% of the center's CPU, or a sixth of all queries'.

| `BenchmarkLiveAlerts`, the rule on failures, one run each | CPU ms in the query's goroutine |
|---|---|
| Before | 1,100 |
| Series are made a region at a time and in order, with one builder of labels | 840 |
| And each report is also kept as 8 bytes for each cell | 350 |

Those runs met different loads. Side by side, three times, it took 795, 868 and 785 ms before, and 387, 382 and 430 after.

**A wrong guess.** The first short form had only the counts by delivery, and gained nothing: the rule's long ranges have an offset, and so count by when requests ended.
The short form takes 28% more memory, and is dropped first when that is short. Of what is left, 130 ms are in Prometheus's engine, for 25,000 series in each of five selectors.

## Searches for traces

On seven nodes, four files in seven are elsewhere, and a small read takes 2 ms or more. One process had never shown that. In the dumps nearly every search was waiting for one such read: of a range of services, a service's aims, a group, or a page of keys.
Each model's filter lets 2% of other keys through, so one key takes many pages among hundreds of files. `LoadKeyFilter` had been written to load the filters side by side, and nothing called it.
A search for failures also read all of a service's groups in every region, once any region had a failure.

`BenchmarkReplayedHour -quiet -remote 2ms` now gives those reads a delay. Each cell is the time of 20 searches, one after another and each for another service. The builds ran side by side on two cores each, and gave the same bytes.

| Seconds, before and after | 20 traces | 20 failed traces | Jaeger's 20 traces |
|---|---|---|---|
| Rows, aims, filters and groups side by side; only models whose sums have a match | 10.1, 8.8 | 8.7, 6.0 | 13.4, 10.9 |
| And pages of keys and of anchors side by side | 15.3, 4.7 | 11.7, 4.4 | 19.3, 8.7 |

The rig's twelve regions are six copies of two, so a true key is in six files. It has 36 models in reach where a center has up to 360, so it has fewer false ones.
`TestASearchForARareFailureWaitsForFewRoundTrips` counts round trips in virtual time: 516 before, 199 with the reads side by side alone, 91 with the sums' choice of models alone, and 38 with both.

## The export

`check` exported one service's window of about 3,000 spans. In the rig that had written nothing after 60 s. Of its first 38 CPU-s, 30 decoded whole groups to get one piece's links or row, and 8 sought keys.
It follows every split trace of the window, since a match may be in any other piece ([D34+](bugs/D34+-keys-sought-in-many-models.md)).

| Option | Verdict |
|---|---|
| Climb from the service's own pieces | A trace may have its match any number of joins away, so no set of models is sure to be enough |
| Follow all traces a step at a time, sorted by group, and join each step's keys with each model's pages | Not built. By arithmetic it still decodes most groups of 24 models and probes 700 filters with millions of keys at each step, which is minutes |
| `within=true`, which selects a trace only by the spans that the export shows | Built, and [taken out again](queries-on-seven-nodes.within.patch). It took 0.8 s for 52 MB, with the delay of `-remote`. But it is a new parameter that spares only `check`, and `check` then failed against every released center |

## What stands in the way

One node of the rig on 4 cores, with 8 GiB, two models a minute and eight operators, was overloaded before these changes: a model took 26 to 31 s, and 77 s at worst. Of 406 CPU-s in two minutes, these were the largest parts:

| | CPU-s | |
|---|---|---|
| Searches, nearly all for the busiest service | 97 | The rig's copies multiply the pieces of a split trace. On separate machines all searches were 2% of the CPU. Only the first block of a trace counts against a search's thrift |
| Applying | 96 | |
| The garbage collector | 74 | 5.6 GB were live under a limit of 7. With 16 GiB on separate machines it was 5% |
| The rule over the whole graph | 45 | Each of the seven nodes moves about ten running sums for it |
| The overview's changes, with the standing views | 23 | Late spans have it read up to 15 windows again for each delivery |

- **Queries of one service still miss their p99 of 100 ms.** They took 1.6 s on separate machines, with a median of 49 ms. A service that nobody has asked about takes a read of each of 720 files, each a call of its own. One call for each node would need a new request in the store.
- **Every node keeps every running sum.** Sending each question about all services to one node would divide that work by seven.
- **Queries do not yield to joins,** only to models. A step of the joins took 15 to 22 s alone and 27 to 45 s beside operators. We did not find out how much of that is the lack of a core.
