# An independent check of the promises under faults

`test/audit` was written from the promises and the manual, before its author had read any of the product's code. It
imports none of it. The tests that drive it use the product's own harness to start and kill nodes.

## The problem

`tracefold check` looks at the center once, after a run. An answer that is wrong for ten seconds during a fail-over passes
it, and so does a second center that disagrees. It also shares its author's reading of the promises with the product.
So the audit polls every center every second, and judges each answer by what had been sent and acknowledged at that moment.

## What is promised, and what checks it

| Promise | Rule in `test/audit`, or test |
|---|---|
| An acknowledged span or profile is counted, whatever one node or the power does | `NothingLost`: in the end, every window, service and operation has at least what was acknowledged, marked or not |
| It is counted once: through any node, in any batch, for 15 minutes | `NeverMore`: no answer ever has more successes, errors or samples than had been sent. A fifth of the spans are sent again in another batch, mostly after the seal, up to 13 minutes later |
| What was not acknowledged counts once or not at all | The same two bounds. Some clients hang up within 10 ms, and never retry |
| A span up to half the grace late is in its own window's model; a later one is in the next | `NeverLess`: an unmarked window has all that was acknowledged 2 s before the latest applied model's deadline |
| Early spans show only once their window is applied; gaps add nothing | `NeverMore` allows nothing from a window that the answer calls a gap |
| Windows are applied once and in order, none is missing, and none is sealed early | `InOrder`, and `NeverBack` on `applied_at` and `model_bytes` |
| Any center's answer holds all that any center had confirmed, or is a 503 | `NeverBack` across centers; `CarriesOn` for any other status |
| Every view shows gaps and incomplete windows | `GapsShown`, on `operations`, `profile` and `export` |
| A window in which the region was down or pushed back is marked | `OutagesMarked`: every edge failed and none acknowledged for 5 s |
| Loss beyond the copies shows as lost or incomplete, and the region carries on | `NeverLess` with `MayLose`, which excuses only what that very answer marks; `loss_test.go` |
| A rebuilt or restored region or center is noticed, and nothing counts twice | `NeverMore`, which excuses only a window that says that it may count twice |
| p50 and p99 are within the declared error, in queries and in regenerated traces | `BoundedError`, at 1.1%, wherever the count shows which spans are in |
| Push-back is retryable; good data gets no final error | `OnlyRetryable` |
| The spool keeps to its bound, and drops nothing | `spool_test.go`, behind a real Collector |
| Damaged files are found and repaired; a full disk loses nothing | `disks_test.go` |
| A stranger gets nothing; a region cannot write another's windows | `strangers_test.go` |
| Data age, acknowledgement time and catch-up | Measured and reported, not judged: [faults](../docs/reference/faults.md) |

`TestDoctoredRecords` changes one thing in an honest record, in 32 ways. Each of 28 must break the rule meant for it, and
the 4 harmless ones must break none.

Not checked: PromQL, Jaeger, the UI, `edges` and real traces under faults; spans with bad clocks, and more than 13 minutes
late; retention. The link's protocol has no field for a region's name, so the test
of one region writing another's windows can only show that a node which claims another name does not run.

## Findings

**A rebuilt region counted resent spans twice.** The second scenario that was run found it. A region that is rebuilt or
restored has lost its fingerprints. A client's resend then looked like a late span, and the center added it to a window
that already had it: 81 spans of 75 sent, and 2,662 samples of 1,690. The window's mark said only that spans might be
missing, and the manual said that nothing is counted twice. Since c831044 no model adds to a window across a
break in its region's chain, and both scenarios pass.

**The simulation's oracle was looser than the promises.** It excused a double count in any window that admitted one, even
after faults that the copies cover. It looked only between faults, never compared an answer with an earlier one, and
would not have missed a window that was not listed. e26e041 closed those holes. It has one center; the audit has three.

**The audit missed a fault that the simulation found.** When a segment was lost, late spans in it left an earlier window
short and unmarked. The audit has the rule for that, but in its runs the same windows were also marked for a lost
duplicate index, and any mark excuses a shortfall.

**Two limits that the manual did not state.** A spool bound of two windows was overshot, to 870 kB of 410 kB, since the
windows already open must be kept; a bound of eight held. And a running voter whose database is damaged can exit, where the
manual had it rejoin. Neither cost a span.

## On separate machines

The figures are in [faults](../docs/reference/faults.md#figures), for b210c33. No answer was wrong. Time was another matter.

**Recovery was slower than the faults came.** At 500,000 spans/s, each lost node restarted a replay of everything since the last
commit. It took 70 s while the edges used about a third of a core of their two: it pulled one cut at a time, and the holders
split each whole range again for every small tenure. Meanwhile the overdue commit made the region refuse all data. 209bd67
fetches ahead and avoids the split; that has not been measured on separate machines in this check. We had taken 500,000 for 70% of
capacity, from a run on faster machines. Here it saturated them, so the rest of the run was at 200,000.

**One death took a region of 1-core edges past 180 s.** At 70,000 spans/s the new leader committed after 67 s. The model then
was still not applied 74 s later, with the link up, when the next fault came. The leader and the shipper shared one busy core; the
cause was not found.

**Overload came close to collapse.** Merges took 40 to 70 s, nearly whatever the window held. Each overdue commit closed intake,
and each opening let the whole backlog in.

**The audit's own mistake.** Both runs first reported tens of thousands of invented spans. One of its three services was
called `audit-store`, and so is one of the workload's 2,100. The records were judged again without that service's profiles and
without the workload's operations in it, and passed. The services have other names now.

**Left undone.** The mix on separate machines lasted about 13 minutes, not 20. `tracefold check` took over 20 s a window
against a 1-core center and did not finish, so the bulk load was compared by its total only. No very hot trace or operation was
sent under faults.

## The check repeated

At 128cd51, the audit ran again: a 15-minute mix on local processes with a new seed (21,014 answers), and eleven faults on separate
machines (6,181 answers). Every promise held in both. On the separate machines `tracefold check` was again stopped before it finished.

## A resumed voter that vanished

In one of three runs of the whole suite, `TestBothCopiesLostWhileTheThirdNodeWasPaused` hung. The paused leader was resumed as the other
two voters came back empty, and seemed to end without logging anything. The two then waited for it, as they should.

**Repeating it showed nothing.** The test passed ten times in a row, and its fault was repeated 115 more times, mostly on two overloaded cores, and 43 of
them at the commit that had failed. Our first suspect, a silent fatal error in etcd, is cleared: with fsync made to fail, that build logged one before it exited.
Two causes fit what was seen. A node whose work does not stop after it leaves its group closes its listeners, stops answering the
voters and logs nothing, which looks like an exit. Or the process was killed from outside, on a shared machine.

Each would now show (19dcb6e). A node logs why it leaves, and if its work has not stopped after 15 s it prints its stacks and starts again. `cluster up` and the
tests write how each process ended into its log. The simulation now makes nodes leave while their peers stay connected, and found none that hangs.

**The likely cause is a SIGHUP.** The same symptom later came three times in long runs of the store's `TestProcesses`, once to a node that has no etcd: resumed, it logged nothing, and in the two runs that sent one it ignored SIGQUIT. Two runs lost a node in
the same second, just as the shell that had started them in the background ended. A plain `sleep` that is paused at that moment also dies there, of SIGHUP, while a running one lives. That would explain why repeats never showed it, but
we cannot prove it for the first run. A node now treats SIGHUP like SIGTERM, and logs that it stopped. It also starts again if its etcd has not stopped in 20 s.

**The repeats found another fault.** After a dozen lost pairs of disks, three of four runs had counts that were too high without saying so. The windows were marked, but
a profile or an export lists only its first warnings, and those were all copies of one reason, from each lost segment. Overlapping runs with the same reason are now joined (e4e9041), and two more such runs held every promise.

## Does the simulation see a pause?

It now sends profiles, checks percentiles, and pauses nodes. To test that, we took the fence out of the leader's writes. All 30 seeds still passed: a
paused node's timers go on in the simulation, so its held transaction was cancelled before it arrived. A real one cannot be called back. With that mended, 6 of 40 seeds failed.

The test's own random draws used to depend on who led, and on when a crash struck, so two runs of a seed could drift apart. They no longer do. Each of the 6 seeds then failed in 6 of 6
further runs. The order of goroutines is still not fixed; that would take a patched runtime.

## The mix again

At 50d77fc a 20-minute mix with seed 93823 drew 116 faults. All 31,874 of the audit's answers held, as did counts, profiles and percentiles in `tracefold check`.
The test failed all the same, on the check of calls between services, which is new: 1,019 of about 9,749 calls that a seal had cut were missing, against a gate of 1%.
The worst window followed a kill of every edge. The likely cause is that a shard forgets the spans that late children may want when it restarts.

## A second reading of the promises

The promises were listed again from the design and the manual, without the product's code, and the audit was held against that list. The list is now
[its README](../test/audit/README.md), which replaces the table at the top of this page.

**The audit had holes.** None had hidden a wrong answer that we know of, but each could have.

| Hole | Now (d004473) |
|---|---|
| An empty list of windows was thrown away, and a window that a list left out was compared with nothing. A center that answered with an empty ledger would have passed | Leaving out a decided window is going back. Questions come from the audit's clock, not from the center's list |
| Any warning on a pprof or an export excused the whole range | A warning excuses the windows that it names |
| A row could declare its own larger error | Only a window's flag for that service allows one |
| Percentiles were judged only when every span sent was counted | Also when just the due ones are, and in regenerated traces during the faults |
| Marks were compared with the list only at the end | With the lists before and after each answer |
| An answer could change with no delivery, so long as no count fell | Between deliveries all centers agree, in `operations`, PromQL and `export` |
| PromQL, Jaeger, `edges`, `profiles`, recalls, bad clocks, very late spans and one node's push-back were not looked at | All are |

There are now 70 doctored records; 12 are harmless and must pass. They caught a mistake of ours: comparing each answer with the latest of any view
let another view's answer come in between, and hid a count that went back. Both comparisons are made now.

**Findings.** The new rules found no wrong answer in 17 local fault tests. Two faults turned up beside them.

- `TestMixedFaults` failed in `tracefold check`: after every edge was killed, 56 of 1,839 cut calls were missing, and the worst window had no mark. With
  60 s windows it was 112 of 5,617. Since a53c22c, killing every edge leaves 0 of 1,506 and 0 of 5,766 missing. The audit did not see it, because its 1% is of all
  calls, and few are cut. The manual still names one unflagged case, a late child whose caller sends no client or producer span.
- The manual said that a lost segment marks the 15 minutes before it, but a span may be 24 hours late. No run is long enough to show that; it was found by
  reading. 4ecc61c marks the whole day.

**Tests that had been changed** since b15f956 were read for a loss of strictness.

| Test | Verdict |
|---|---|
| PromQL, field case 6 | Stricter: it used to expect the counter to fall at midnight, which the field case forbids |
| Jaeger, field case 26 | As strict. The same bytes are demanded under `rawTraces=true`, and the default form must have the notes. It no longer compares the spans of the default form |
| The link's catch-up | Stricter: the old case is unchanged, and a busy lane must meet the same 96 s. It ignores whether the recalls succeed; 92 did |
| A recall beside a bundle | New, and it fails when bundles are sent as ordinary calls |
| The simulation's spool bound | About as strict. Nothing is subtracted now, but the product no longer counts empty windows in that figure |
| The simulation's random faults | A stricter oracle, but weaker draws in two ways. The same number of draws covers 20 kinds of fault instead of 16. And a node that crashes in a seal or a delivery now stays down for up to 3 s more, so it returns less often within its lease |

## Twenty minutes on separate machines

At 241e5ed the audit ran beside `load` at 300,000 spans/s, on six 2-core edges and three centers, through 32 faults drawn from a fixed seed.
**It failed**, and so did `tracefold check`. None of the 30,902 answers during the faults was wrong. But three minutes after the last fault, two spans with bad clocks and part of the profiles were still not counted.
Four windows said that acknowledged data may be on nodes that were away, though all nodes were up.

The region had split in halves while it was still behind from a power loss. Shards could not read fingerprint files, so they left the profiles for later, and every segment of those cuts was owed: 66 of them.
Segments are cut again at half the rate of fresh data plus 8 MiB in ten cuts, which in an idle region is one segment each 10 s. We watched the same cluster without touching it. Fifteen minutes after the last fault
nothing was owed, the marks were gone, the two spans were counted, and `check` passed on the same record. So this is delay and not loss, but the verdict stands and the system is not yet mended.
An idle region should cut again as fast as its shards read, and a shard should owe the deferred profiles alone, not every span of their cuts.

The same run showed that recovery has too little room. After the region lost power, five more faults kept it pushing back for seven minutes, at a load that it carried with one node down.

## An outage with no mark

At d3c1c1e the local 20-minute mix with a fresh seed, 51877, **failed**. Two of three voters were killed for 9 s, and the two edges that were left took nothing for 9.8 s.
Three windows were listed as complete. No count was wrong. By our reading, a gap between cuts counts as an outage only past 15 s, or when every node has restarted, since a running node is assumed to
keep accepting; and an append that fails or hangs is not counted as a refusal. Windows are now [unmarked only on evidence](marks-on-evidence.md).

The seed does not decide whether the region stops, which by our reading depends on where the open segments are. Run again on the first release for 200 s, it drew the same fault, the region went on accepting, and the test passed.
So `TestShortOutagesAreMarked` forces the outage on three edges, and `TestTheMixOfSeed51877` runs the seed's own draws from that fault on. The whole 20 minutes passed at 5cd6c29.

## Marks for duplicates that nobody had asked for

After 23 minutes of the 32 faults, the first five or six windows said that some spans may count twice. We suspected the new mark for resends with bad clocks, but that marks the window of arrival, never an old one.
The audit itself is the cause: 1% of its traces end anywhere between the run's start and now. From minute 17 on, some are later than their window's fingerprints are kept, and the region cannot tell them from resends. So the mark is due.
`TestOnlySpansPastTheHorizonMarkTheirWindows` sends such traffic for 23 minutes with no fault. It marks exactly the six windows that took spans 17 minutes late or more.

## A mirrored call hid others

The docs listed as a limit that a client span with callees in several models was withdrawn from the open calls once for each. The withdrawals are subtracted from the whole edge, so 45 real calls read as 35, with no mark.
Remembering which callers were withdrawn would have added to the ledger's records. Reading every earlier model's ends at each step would have multiplied the reads. A step now reads them only when a new model answers a caller that was known before.

## Flags on the real captures

`TestRealCapturesAndProfiles` denied every coarsened window. With 26 to 28 copies running at once it failed about one run in four, and once in the suite, always on a flag and never on a count or a percentile.
Reverting 1eac5b8 did not change that. The flags were `attribute values` and `joins of cut trees`, both raised more readily since this test was written. By our reading the first comes when a seal leaves a short last window in which a key that intake
had closed shows few values, and the second when partitions move without a fault.

The test denies every flag again. What we found:

- **`attribute values`.** `http.url` is closed at intake by its session ids. In a quiet model it shows under 100 values, and its usual ones made the whole key seem to recur, so 3 to 23 ids that came once or twice flagged the service.
  Fitted 400 traces at a time, the captures had the flag in 44 of 60 models. Recurrence is now judged on the opaque values alone, and none has it.
  They are counted in traces, not spans: `enduser.id`, which is on every span of its trace, still flagged the incident workload in 5 s windows.
- **`joins of cut trees`.** With the threshold for another lane lowered, partitions moved with no fault, and five windows had this flag. A shard's load was measured by the clock, so waiting for a core counted:
  starving one edge raised it to 30% of a window, where 70% adds a lane. We never reached 70% that way, so that this was the trigger is likely, not shown. Load is now at most the thread's CPU time.
  Our first guess, that the first seal always moves partitions, was wrong.

A move under real load still loses joins, and says so.
Moving partitions should hand over the memory of recent spans, which would end that.

## After recovery was rebuilt

Recovery had been rebuilt on evidence, and nobody but its authors had read it. We read the leader, the cuts, the shard's step and its setting aside, the starting
voter, the ledger and the link's server, and looked for ways to lose, double or hide data, or to stall. We found no way to a wrong count. Three other faults turned up, each now with a test that failed first.

| Fault | How it was found | Mend |
|---|---|---|
| A center decodes a model while it crosses the link, and held one of its two decoding slots meanwhile. Two slow links would stop every other region on that node: for 4 minutes, with 30 MB at 1 Mbit/s | Reading | Models that are crossing have slots of their own, and go without if none is free |
| A center waits an hour before it expires history for space that another program took. A restart forgot the hour, and a full disk is a likely reason to restart | Reading | It starts from the room that it last reported |
| `load --variant direct` failed against a real edge. It read the answer to an ignored heap profile as OTLP | The first minute on separate machines | It reads only answers to spans |

Refusals that a node made between one leader's last cut and the next one's first were not counted, so a node that was short of memory for only those seconds marked nothing.
A node now tells a new leader of those since its last cut but one (`TestARefusalBetweenTwoLeadersMarksItsWindow`). One small imprecision remains: a request that is refused after its sender has given up still marks its window. That is our reading of one mark for 342 refusals that no sender saw, 20 s after a partition healed and TCP delivered what it had held.

**The audit lacked the new promises.** It now sends two environments and throttled requests, and judges rows in queries and in regenerated traces. It also fails a mark that has no cause, since
a system that marked every window would have passed every rule. `TestOneFailureAtATimeMarksAndRefusesNothing` kills the leader, cuts the link and restarts every edge in turn under that rule. None of this found a wrong answer on local processes.

### The plan of 32 faults

The earlier run's seed and plan were never written down. We drew a like one from the seed 20270106 before the first run, and kept it. `load` has `--seed 32 --retry-for 15m`.
Each entry is the second, the fault, and in brackets how long it lasts. Edges 1 to 3 are the voters. A cut edge is cut from the senders too. The second half begins about 600 s after the first.

| Half | Edges | Center and link |
|---|---|---|
| First | 55 cut 3 (16); 87 cut 3 (34); 152 power and disk of 3 (18); 206 pause 5 (19); 254 power 6 (21); 322 pause all (11); 356 power 6 (23); 417 pause 2 (9); 465 pause 6 (13); 498 power 1 (17) | 67 pause 3 (28); 139 power 3 (30); 218 cut 3 (20); 293 power of all (10); 376 link (86); 497 power 2 (30) |
| Second | 39 cut 2 (33); 88 power 3 (29); 158 power of all (12); 199 pause 4 (25); 240 power 3 (25); 299 pause 1 (32); 347 split 1, 4, 5 from 2, 3, 6 (22); 398 power 5 (14); 452 cut 1 (20); 505 power 2 (28) | 79 pause 2 (9); 133 power of all (32); 206 link (63); 324 pause 3 (22); 425 power 3 (9); 491 cut 2 (33) |

### The first run: right, and far too slow

At 40dfdde all 25,392 answers held, and `check` found all 258 million acknowledged spans once. **It failed on time.** The region pushed back for the last 12 minutes, until the load ended, so the load sent only 258 of its 360 million spans, and data was up to 407 s old.

A commit after a fault took 25 to 60 s, and an edge failed every 45 s. Each failure began a replay again, so one window was committed five minutes late. With no load the same commits took 5 to 14 s.
A profile of one death at 500,000 spans/s showed why. The machines were 90% busy, and threads of low priority got a third of a core between them. The replay had half of that; the other half went to a shard that had
already sealed the overdue window and was reading the next. Since aa46c55 such a shard leaves its core to the replay.

Once, a voter stayed out of its group for 23 s after its partition healed. In the other partitions that we looked at it took up to 2 s. We suspected TCP's backoff on the connections to etcd, but two nodes that we silenced for 30 s were back in 2 s. The cause was not found.

### A replay on one thread

We ran the plan's second half again at 02d09f7, and stopped it after six minutes: a window was still not committed 2.5 minutes after its seal, the region took 10,000 spans/s, and five of six machines were mostly idle.
The leader gave a dead node's partitions to whoever had fewest. That was a node that had just come back, so its one thread replayed a quarter of the region.

A partition to replay now weighs four times one that is read already (9e19794), which still favours an idle node. Through the same five edge faults the worst commit came 86 s after its seal, and the region took 126,000 to 387,000 spans/s.
The cost is more tenures, 18 instead of 8, each with its own dictionaries. The weight is from arithmetic; we tried no other.

### The second run: right, and still too slow

The run at dfa5b77 departed from the plan in one way. A machine of another test froze and held up our commands, so the second half began 300 s late.
The region had stopped pushing back before that half was due. A second `load` with the same seed took over when the first ended, which dropped the first one's backlog of nearly two minutes, and so eased the rest.

| | 40dfdde | dfa5b77 |
|---|---|---|
| Answers that broke a promise | 0 of 25,392 | 0 of 32,507, with the rules on rows and marks |
| The last window with data was applied, after the last fault | 150 s | 170 s |
| Push-back that lasted until the load ended | 12 minutes | 8 minutes |
| Worst data age | 407 s | 235 s |

Both times the load ended about 90 s after the last fault, with the region still pushing back. So neither run shows that push-back ends within 180 s, and the next should keep sending for that long.
A commit after a fault still takes 23 to 74 s, about half of it the replay, while the refused senders keep trying every node. A shard that kept a checkpoint within its window would have less to replay; we have not built that.

## Holding the tests to the release

We ran the tests of the release's faults on the release itself, changed only in names and types. One passed there: the test of a center that shares its disk ended 100 windows before that build would have stalled. Its other files now take 85% of the disk, not 60.

Two rules had been loosened, and are strict again. The audit lets a flagged span lack its row's value only where a test makes the spool too small. And `check` no longer skips a service whose dimensions are unknown:
it compares the totals, and holds each queried row to those that could be in it. We first applied that bound to regenerated spans too, which failed the upgrade: an old model counted versions by service, so its regenerated spans can have one that their operation never had.

The mix with seed 90217 had also damaged three of the center's disks a minute apart, and some files lost every copy. A node that finds one damaged copy now checks its whole disk at once.

## The whole plan, with recovery judged

Two runs had ended without showing whether push-back ends in 180 s, and the audit had passed both, since it only reported times. It now has a rule for that, `Recovers`,
which also fails a record whose clients stopped too soon. It was written before this run. Of the other promises that were new, none can be provoked from outside; the audit's README lists them.

At d04f86d the plan ran with its halves 600 s apart, and the load went on for 257 s after it. [Every promise held](../docs/reference/faults.md#figures). The link's delay was lifted for `check`, once the last window was applied.

| | dfa5b77 | d04f86d |
|---|---|---|
| From a seal to its commit, after a fault | 23 to 74 s | 18 to 63 s |
| Push-back | 8 minutes, until the load ended | 40 s |
| All was counted, after the last fault | 170 s, and the load had stopped | 117 s, under load |
| Worst data age | 235 s | 217 s |

What is still wrong or surprising:

- **The worst age is not the link's.** Late spans were acknowledged while a voter was paused, and the region split in halves soon after. They came a model later than usual, and that
  commit was 63 s late. Their windows said that data may be on absent nodes, and the mark went. The cut of the link cost 185 s.
- **A quiet window takes 101 to 117 s** at 300,000 spans/s. Its commit takes 7 to 11 s, and 19 MB then took 11 to 28 s to cross a lossy link and be applied.
- **The power loss caused almost no push-back.** 27 of the 40 s came with the edge faults minutes later, and 12 after the pause of the region. Once it had power it took over 700,000 spans/s, and had the senders' queues in 20 s.
- **`a node was short of memory or disk`** marked the window after the power loss. It was the bound on requests in progress, which refused 62 of the 2,048 that came at once.
- **Six windows say that some spans may count twice.** None did. The audit sends spans as late as the run is old, so from its 17th minute some are past the horizon.
- **A false warning.** `A fingerprint file cannot be read` was logged 91 times, always for a read that was cancelled. It is not mended.
- The audit's own services are flagged for their cut trees in most windows, since it sends parts of traces minutes late. So its rule on joins has little to judge in such a run, and `check` does that.

### After the last fixes

At 1d6cc0e there was time for the plan from its second 356 on, 22 faults, on other machines, with 204 s of load after them. The tool that injects faults reported an error for the last cut of a center, so that fault may not have struck.
Every promise held again, but push-back came to 92 s.

**The region took nothing for 11 s, starting 13 s after the last fault.** Two edges had failed in turn while one window waited, and it was committed 106 s after its seal. Intake came back 6 s after that commit.
By our reading this is the rule that a node which has neither read nor merged for 35 s allows nothing. The windows are marked, and the nodes logged the stall. It is not mended: every failure still starts a replay from the last commit, and a checkpoint within the window would shorten that.

## Three mixes after the fixes of correctness

At be46f6bf three 20-minute mixes with fresh seeds ran at once on six shared cores, with their disks in memory. All passed. No other seed was drawn.

| Seed | Faults | Old disks among them | Answers, none wrong | Spans of `load`, counted once | Cut calls, none missing | Worst data age in `check` |
|---|---|---|---|---|---|---|
| 21559 | 106 | 21 | 111,563 | 644,979 | 35,715 | 122 s |
| 31737 | 95 | 23 | 116,822 | 632,552 | 29,954 | 79 s |
| 61391 | 100 | 19 | 106,082 | 629,816 | 29,025 | 75 s |

## The 32 faults on separate machines, at d04f86d and 1d6cc0e

The set-ups L and M are those of [the manual](../docs/reference/faults.md#method).

Set-up M had [32 faults](#the-plan-of-32-faults), one after another or overlapping, in 19 minutes. A later commit had the last 22 of them. Each time the load went on for over 200 s more.
No answer was wrong, nothing was lost, and recovery took under 180 s. **Data age and acknowledgement times miss their targets.**

| | d04f86d, 32 faults | 1d6cc0e, 22 faults | Target |
|---|---|---|---|
| Answers of centers that broke a promise | none of 17,234 | none of 12,403 | none |
| `check`, with its limit on data age lifted | passes: 417 million spans counted once | passes: 297 million | passes |
| The last refusal, from the end of the last fault | 61 s before | 46 s after | 180 s |
| The longest that a span then waited to show | 117 s | 107 s | 180 s |
| Push-back in all; no request was given up | 40 s, in 5 windows | 92 s, in 6; for 11 s it took nothing | |
| A minute's acknowledgement p99, with no fault | **57 to 115 ms** | 41 to **76 ms** | 50 ms |
| The same during faults, of requests that the first node took | up to **461 ms** | up to **680 ms** | 250 ms |
| The same just after the whole region was down | 1.4 s | 3.0 s | |
| Worst data age, with no fault | **107 to 117 s** | 100 to **107 s** | 100 s |
| Worst data age, with the link and the center failing too | **217 s** | **201 s** | 120 s for one node |

When edges fail less than a minute apart, one failure can mark a window through push-back, and up to 265 services were flagged for their cut trees.

On set-up L, the 20-minute mix passed at d04f86d with three fresh seeds: 84423, 86386 and 89612. Each drew about 100 faults, with old disks, pauses of whole groups, and late and bad-clock spans.
None of the audit's 110,000 to 123,000 answers in each broke a promise, and `check` found about 620,000 spans counted once and no cut call missing.
At 1d6cc0e it passed with three more: 11605, 35108 and 83564. At be46f6bf, with its disks in memory, it passed with 21559, 31737 and 61391.
