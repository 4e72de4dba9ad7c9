# The final check of the promises

A model that wrote none of the product's code listed what the brief and the manual promise. It recorded what clients sent and got while nodes failed, and held that record against each promise.
Its scripts share no code with the product, and are not in the repository. They extend those of [the second check](independent-check.md).

## Three mixes on ce735a03

Each mix had 20 minutes of load, at about 600 spans/s a region: 1,000 s of faults, one after another, and 200 s without any to judge recovery. Each had three center nodes and a fresh seed.
Edges and center nodes were killed, stopped, paused, cut off, wiped and given old disks. Whole regions and the whole center were killed, and links were cut.

| Mix | Seed | Faults | Spans | Outcome |
|---|---|---|---|---|
| Two regions of three edges, windows of 10 s; power cuts that drop unsynced writes, and backups | 417259 | 52 | 1,368,727 | Passed |
| Two regions of five edges, windows of 10 s; a bucket, short history and drains | 406109 | 44 | 158,064 | **Not a full pass;** see below |
| Two regions of four edges, default windows; drains and backups | 125628 | 31 | 1,353,116 | Passed |

In the second mix every answer that the scripts judged was right. But `tracefold check` gave no verdict, since the models had expired, so the generated load's spans went unchecked. The script counted that as a failure, and skipped the rebuild from the bucket.
That rebuild passed only in a run of two minutes on 207f7c06. This mix has no whole exports.
In the third mix's export of 155,304 spans, 10 had another pod than their parent, and 8 another tenant. The scripts count those, but do not fail for them.


There was time for only four minutes of the first mix on 12802b65, which has them. With seed 997264 and 12 faults, it passed.

The quicker scripted cases (`answers`, `audit`, `clients` and `reports`) ran beside them: 58 of 58 were right.

## The promises

| Promise | How it was judged |
|---|---|
| Every acknowledged span and profile counts once | During the faults, no answer has more than was sent, and no unmarked window lacks what was due. In the end every window's rows, the timeline and the profiles equal the record |
| Losing one node with its disk, or all power, loses nothing. A node with an old or empty disk catches up first | The same, with no excuse for a marked window in the end |
| Windows apply once and in order, and gaps show | They adjoin and never go back at any center node. A gap adds nothing to an answer |
| p50 and p99 are within 1.1% | In each row, in TraceQL's metrics and in exports |
| A cut link spools, and a refusal can be retried | Every request is taken in the end. The spool did not fill in these mixes |
| Nothing is invented, and calls and shapes are exact | An export has the trees and the values that were sent. `edges`, PromQL and Jaeger's dependencies equal the record |
| Data is at most three minutes old | From 180 s after the last fault nothing is refused, stale or waiting for a node. `tracefold check` allows 180 s throughout |
| Search finds every span, or says what it did not cover | By value, attribute, duration and structure. A real trace equals what was sent |
| Credentials and dropped keys never show | In searches, traces, exports and the nodes' files |
| TraceQL and Tempo's API | Random queries are evaluated on the record too. Metrics and exemplars equal it |
| Pyroscope's API; pprof, JFR and OTLP profiles | Flame graphs and series have exact totals. Each format is resent, and compared stack by stack |
| History keeps counts exact | Models expire after 8 minutes in one mix. Answers from blocks of 10 minutes equal the record, over the range that they say they cover |
| The bucket may be away, and can rebuild a center | It is paused. In the end every center disk is wiped, and the answers are compared again |
| Roles | A viewer gets no real id from 14 routes, and a client with no token or a wrong one is refused |
| Backup and restore | The manual's commands run under load. After a restore, each window is exact, marked or lost, and has what it had at the backup |
| Drain | An edge is drained, stopped, forgotten and wiped under load, and nothing is lost |

To test the oracles, one span and one sample were falsified in a record. They reported that in 24 ways, through every interface that has counts. The oracles of search and roles were not tested so.
Under constant faults most searches carry a warning, which excuses a miss, so those oracles are weaker than the others.

The six numbered promises in the manual are no weaker than those of release 732badbd.

**Not checked here:** any load near the target, wrong clocks, sign-in by OpenID Connect, Kubernetes, the UI in a browser, and steps of history longer than 10 minutes.

## Earlier mixes

These ran on a8907f4a to 49472519, on a machine that was often badly overloaded. No count was wrong in any. None was a clean pass:

| Mix | Faults | Outcome |
|---|---|---|
| Plain | 47 | Four windows were up to 156 s old, where `check` allowed 110 s. The machine had run out of memory, and stalled every cluster on it for two minutes |
| Bucket | 50 | Stopped during the final comparison, since one export of under 50,000 spans from the bucket took 473 s. From local disks it takes about 30 s |
| History | 64 | The oracle of flame graphs and `tracefold check` both took widened answers for wrong ones. The answers said that they were widened. Both have been changed |
| Power cuts | 56 | An export broke off after minutes, at a load average of 550, which ended the final comparison. The cause is unknown: the center does not log why an export fails |
| Bucket and history | 47 | The same false alarm from `check`. A query for all services' profiles passed its 30 s five times |

## Scripted cases

The 143 cases of known bugs ran on a8907f4a, and 136 were right.

| Cases | Cause |
|---|---|
| `marked_for_ever`, `lost_early_spans` | Replaced edges never became ready after a loss. That is D120; both pass since its fix |
| `shipper_cut_off`, `grown_from_one`, `foreign_dir --edge`, `functions_merge_by_digits` | They ran during the machine's stall. Each was run once more, unchanged, and was right |
| `voters_changed --shrink` | It edits the list of voters, which by design no longer changes who votes, so the lone voter waits. `test/cases/voters/shrink_to_one.py` has the same faults with today's procedure, and passes |

The eight cases in `faults/` cannot start as written, since `init` refuses `--no-serve-tls` beyond loopback. They ran from a copy that differs only in using TLS.

## Upgrades and real captures

A cluster of each release was upgraded under load, the center first, with one link cut. Its earlier counts, percentiles, calls, profiles, exported spans and real traces did not change, and every span counted once.
A site of 2a0b32d on plain HTTP also moved to TLS under load, with exact counts. Its windows were then marked as maybe counting twice until the run ended, two minutes later.
In windows of 2a0b32d, `failed` in `edges` lacks the calls that failed only at the caller, and no mark says so.

The public captures, 457,159 distinct spans, went through one real Collector over TLS during 19 kills and wipes. All 8,874 counts by window and operation were exact.
A first run had the right total too, but its oracle was wrong about empty names and numeric status codes.

## Two wrong answers

- While a region has not sent the keys that the center asked for, an export has traces in pieces, and no mark: 54 traces for 33.
- When a center of 2416ff7 is upgraded while spans come late, `calls` in `edges` is too high in its last windows, by 10 in 10,098, with no mark. A restart without an upgrade is exact, and so is an upgrade from 732badbd.

Both were fixed after the three mixes began, as P43 and F36.
On 12802b65 that upgrade is exact.
