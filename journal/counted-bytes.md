# The center keeps the bytes that each model counted

This design ended [L93](bugs/L93-recovered-data-that-stays-uncounted.md), [L210](bugs/L210-failed-attempts-receipt-outlives-its-model.md) and [L211](bugs/L211-failed-attempt-outlives-a-withdrawal.md), and [L30](bugs/L30-partly-replayed-model.md) wherever the segments remain.
The code and [the manual](../docs/internals/recovery.md) call the record a model's *coverage*. The Spin model is [coverage.pml](../test/models/coverage.pml).
It was designed against release 1672ed94, which is what "today" means below. [What was built](#what-was-built) differs from the plan in several places.

## The problem

After a restore, or a loss of etcd's data, a region has segments of which it cannot know how much the center has counted. Today the region hunts for [receipts](progress-in-receipts.md),
and the center [guesses from writers and times](replayed-data.md) whether two models share spans. A segment that no receipt knows is left unread. Of two models that may share spans, one is not counted, and nobody reads its segments again.

Each commit already records what it took of the segments (`position.Consumed`). The proposal was to send that record with the model, and to let the center decide by it.

## Options

The checks are that nothing counts twice (`once`), that all which was on live disks after the last fault counts in the end (`none_lost`), and that the rest is marked (`marked`).
States are those searched up to the first counterexample. Times include about 3 s of compiling, on a shared 32-vCPU VM.

| Option | Result | States | Time |
|---|---|---|---|
| Today's rules (`TODAY=1`), with one crash, loss of etcd's data or absent segment | All hold | 17,211 | 3 s |
| Today's rules, with a restore of either side too, and without `none_lost` | Nothing counts twice, and losses are marked | 588,872 | 3 s |
| Today's rules, with three faults | **L93.** A segment is away during two losses of etcd's data, and is never read | 2,233 | 4 s |
| Today's rules, with a restore of the region | **L30.** The snapshot's model shares a frame with a counted one, and its other runs never count | 62,912 | 2 s |
| Today's rules, but read a segment that no receipt knows (`TODAY=2`) | A stale copy counts twice | 44 | 4 s |
| The proposal (`WITHOUT=WRITTEN`): accept a model only if it skipped every counted one that overlaps it, and else return their records | **Refuted.** Two spooled models of one history are found in the wrong order, and the earlier is refused. Seven rules below were missing, and each fails by itself | 175 | 2 s |
| The rules below | All hold; see [the searches](#the-searches) | 822,482 with one fault | 5 s |
| Those, but no model ever replaces another (`WITHOUT=REPLACE`) | All hold too. Replacing only helps once segments are gone, which `TestASpooledModelCountsThoughASnapshotReplayedPartOfIt` asks for, so it stays | 853,764 | 5 s |

## The rules

Each `NAME` is a clause, followed by the counterexample from `-DWITHOUT=NAME` and the states that it took to find. A star marks what the proposal lacked.

**The record**

1. A record claims only what its own model dealt with, and not what it passed over. `EXACT`\* (3,299): the model before is withdrawn, and the next one's record still hides its runs. Today's `Consumed` is like that, which is why `withdrawConsumed` deletes all later records.
2. It claims all of that. `CHOICE` (28,470): a choice that is left out for its size lets the grace count twice after a restore.
3. It names the records that it passed over, by an id of the attempt. `NAMES` (29,168): two histories have a model of the same window, and one passes for the other.
4. All tenures start again when the records change. `REISSUE` (6,046): a tenure from before the answer takes runs of a model that the record says were skipped.

**The center**

5. Two models *conflict* if their ranges overlap and neither names the other. A model counts if it conflicts with none that counts. `JUDGE` (688): it counts twice. `MUTUAL`\* (184): the earlier model of a history is refused because of the later.
6. A model and its record are booked by one transaction. `ATOMIC` (461): the center crashes between them, and the region is told to read counted bytes.
7. A model *settles* a range if it left nothing of it, and all count that it passed over there or whose fingerprints made it drop a span. It replaces the models that it conflicts with if it settles all their ranges.
   `CONTAIN`\* (3,558): it had passed over a model that was refused, and replaces one that had those runs. `LEANED`\* (307,996): each of two models dropped a span as a duplicate of the other's, and the span vanishes unmarked.
8. A model that is refused, withdrawn or lost marks its windows, until counted models settle all its ranges. `MARK` (57). `LIFT` (508): the next model, which passed over it, lifts the mark.

**The region**

9. When a model is refused, one transaction deletes its record and its fingerprints, and makes its segments skipped. `REREAD` (7,071): L30. `FORGET` (607): its spans pass for duplicates.
10. The region asks the center after a refusal, after the group opens, when a segment is recovered, and in each new session of the link. `ASK` (428): a restored center lacks a model whose segment is still there.
11. Segments that were recovered or refused are not read before the answer. `WAIT` (1,713): fingerprints that were taken over hide the spans of a model that never counts. `LEARN` (24,675): the model is made and refused without end.
12. The answer also takes away. A record or fingerprints stay only if their model counts or is spooled. `RECONCILE`\* (645): the region goes on skipping what a restored center has forgotten.
13. A segment from before the group last opened stays until the center has answered, and has confirmed every model that read it. So do all other segments of those models. `HOLD`\* (165,990): a model is refused after its segments have gone, and takes new data with it.
14. The segments of a withdrawn model are held likewise. `REMADE`\* (8,335): the center had counted the model after all, and refuses the one that replaces it.
15. Fingerprints are still taken over. `PRINTS`\* (404): a span that is in two segments counts twice after a plain loss of etcd's data, where today it counts once.
16. If the answer lists a model whose fingerprints the region lacks, new data is marked as unchecked. `UNCHECKED` (73,470): a resend of a withdrawn model's span counts twice, unmarked.

Rule 16 came from the checker as well, with two faults.

## The searches

Every passing search was exhaustive. There are three runs, in two frames. A *partial* commit leaves some of what it read, as the grace does, or a tenure that could not read.
The faults are a crash, a loss of etcd's data, a segment or a copy that is away, a withdrawal, a restore of the center, and a restore of the region. After the last, its own disks may come back in place of the snapshot's, or beside them.
Cuts of the link, moves of a partition and the order in which files are found are free. So are lost answers, while faults remain.

| Faults | Partial commits | Variant | Millions of states | Time |
|---|---|---|---|---|
| 1 | 2 | | 0.82 | 5 s |
| 1 | 2 | No endless run, and no state is stuck | 1.1 | 7 s |
| 1 | 2 | A record names only frames that it took something of | 0.58 | 3 s |
| 1 | 2 | One span is in two segments | 0.87 | 5 s |
| 2 | 0 | | 2.2 | 10 s |
| 2 | 1 | One frame | 0.80 | 5 s |
| 2 | 1 | No restore of the region | 3.0 | 11 s |
| 2 | 1 | Likewise, and one span is in two segments | 4.2 | 16 s |
| 3 | 0 | Absences and losses of etcd's data, as in L93 | 0.35 | 4 s |
| 1 | 1 | Three frames | 3.7 | 15 s |

**One search did not finish:** two faults of any kind, with two frames and one partial commit (`-DPARTIAL=1`). It found no error in 94 million states and 471 s, and then reached its limit of 20 GB.
The switches default to two faults and two partial commits, which is larger still.

## What went wrong first

- **We took `Consumed` for the record that was needed.** It says what a commit *and all before it* took of some bytes, and its cascades give arbitrary answers for the runs that it passed over.
- **We took containment of bytes for containment of spans.** Rule 7's second counterexample appeared only when one span was put in two segments.
- **We expected the takeover of fingerprints to go.** Positions cannot see a duplicate in other bytes, and a writer makes those by itself when it [writes frames again on other holders](../docs/internals/segments.md). `TestAnOldResendCountsOnceAfterALossOfEtcdsData` guards this too.
- **We expected waiting for the link to be enough.** A region cannot tell a restored snapshot from a power cut, so it reads those segments at once. Rule 13 holds them instead.
- **A refusal first only prompted a question.** The region then made the same model again before the answer came.
- **Two of our own checks asked too much.** A region may delete a confirmed segment before it can know that the center was restored. And a snapshot that lacks an absent node's disk has lost that segment. Both losses have their marks today.
- **The first model passed 16 million states with one fault, and did not finish.** Charging a restore when its snapshot is taken, renumbering models that nothing holds, and bounding partial commits brought that to 0.8.

## What was built

| The plan | What was built | Why |
|---|---|---|
| A record's ranges are all that the commit read | Conflicts go by `Took`, the stretches of which a shard dealt with anything | Every edge writes probes. A snapshot's model reads those of its new writers, which no model of the other history could ever settle |
| One model replaces its rivals | Several can together, and a refused model is summed so that it can count later | The Spin model lets a history go on after its replacement is refused. But if a snapshot is of a grace period, the whole window's model took only part of those frames. With the segments gone, two windows would have been lost where the old guess was exact |
| A record in etcd has copies of those that it skipped | It names them. One whose model does not count stays as `Void` | Copies double the choices in etcd. They are made only for the center, which may never get the skipped model |
| The limit on choices goes | It stays, and such a tenure is `Vague` | The record is still in the commit's transaction. A successor claims nothing in the ranges of a vague model that is void, so the fingerprints decide there |
| A delivery's reply lists the refused ids | It does not. The region holds the segments until it has *asked* | One path serves a lost confirmation, a takeover and a refusal. Delivery and confirmation did not change |
| A taken-over model brings its record | The center is the only source. Contested data waits until the taken-over models are delivered | A record from a label may be of a model that is about to be refused |
| Cuts leave out the segments that wait | Cuts have them, and shards report them as unread | The answer then only has to restart the shards, and the spans count in the window that is open |
| The center keeps ranges in the ledger | It keeps about 15 bytes for each writer, and the record in the labels of the model and the sums | The ledger's size bounds how long models are kept. Consecutive models name each other, so a healthy region's labels are never read |
| Rule 16 is the region's | The center's marks for a broken chain and for a second model do its work | A resend counts in the same window as its first copy, which those mark |
| Set-aside records keep their offsets | Their file is a segment of its own, whose offsets are partitions. A model that sets anything aside settles nothing | No new format. If another history set a span aside and its file is lost, the span is not read again; that history's own mark for unread data covers it |

**The group has opened** if no owner of a partition answers a leader that gives them out. That also happens after a loss of quorum, and then costs one question.

**A center that has lost etcd's data** does not know its last window until the region next delivers. It would have the region delete that window's fingerprints, and resends would count twice. So it says that it is `Recovering`, and the region waits up to three minutes.

### What went, and what could not

The progress in receipts is no longer written. `withdrawConsumed` and the limit of 32 records went too.
The plan counted 640 lines to delete, but a center must still take deliveries from regions of 1672ed94, and a recovery can span an upgrade. So `writers.go`, `repeats.go`, `inplace.go`, an entry's `Origin` and `position.Replayed` stay, for the models that have no coverage. The reader of the progress stays for that release's receipts.

| Test that changed | Why | What guards its rule |
|---|---|---|
| `TestRecordsThatWereSetAsideOutliveTheRegionsEtcd` | It relied on a late span being set aside during a replay, which now happens only without coverage | Itself. The span is now set aside because fingerprints are away, and the test waits until its segment has gone |
| `TestARecordOfConsumedBytesStaysWhileTheyMayBeReadAgain` | Records no longer stay in case a lost segment returns | Itself, and `TestSpansThatCameInTheGraceCountOnceThoughTheirFingerprintsAreLost` |

### What the simulation shows

All runs were on a busy 32-vCPU VM. "Before" is the commit that this design was built on, with the same tests.

| Test in `test/sim/histories_test.go` | Before | With coverage |
|---|---|---|
| Five random restores, snapshots, power cuts and losses of etcd's data: seeds with a wrong count | 9 of 100 | 1 of 600, probably by [L311](bugs/L311-model-taken-over-twice.md), which is fixed |
| Two disks are lost, and the third has old records: seeds in which an applied window's count fell | 2 of 300 | 0 of 300 |

An earlier simulation had shown such a fall in 5 of 300 seeds, and nobody had traced it. In both of our seeds the third disk was a snapshot that started late. The count fell because the early spans of the last model before the break gave way to a model that replayed only some of them.
So it was the documented guess, and it also lost spans, as a case of L30. Those two seeds failed 5 runs of 5 before, and passed 20 of 20 with coverage.

### What went wrong in building it

- **The record was too large for a quiet region.** With three writers it took 560 to 620 bytes, and the simulated center of 1 MiB expired 31 of 209 windows. With a dictionary for zstd, and without the gaps that probes leave in `Took`, it takes 340 to 370.
- **An empty model with coverage is a file,** and the center ignored an empty second model. So the region deleted the only copy, which the simulation's custodian forbids. The center now stores and judges it.
- **Judging a refused model again lost fresh data,** as Spin showed once the model had that rule (`TOGETHER`, 390,090 states). The region gave the model up, read its grace again, and let those segments go. The model then came to count, and the new one was refused. So giving up a model now makes all earlier data contested. With that, five searches of 0.7 to 3.9 million states pass. None of 450 simulations had found it.
- **We deleted the setting aside of late spans during a replay,** and every simulation passed. On real processes, `restore/late_spans_beside_replayed` then counted 0 of 300: it loses etcd's data at an upgrade, so the center still guesses. That code is back, for segments without coverage.
- **At first every segment of an earlier epoch waited for the answer,** even if a backup had its record. With the link cut, it then counted beside new data, in a model that the region's newer disks could not replace. Only a segment whose record was made again waits now.
- **With the limit of 32 records gone, they piled up** while any range waited, since each listed it. That was [L310](bugs/L310-records-pile-up-while-data-waits.md).

## What stays wrong

A model whose segments had gone before the fault is refused whole if it conflicts with a counted one that it cannot replace. It is marked. Two models look the same however many spans they share, so no rule can mend that.
Rule 13 holds about two windows of raw data after each opening, for as long as the link is cut. If the disks fill, that hold must give way, with the same risk.

## Not modelled

- **Records that are set aside, and data of 1672ed94.** The table above says what the code does with them.
- **The question and its answer are one step.** So are a commit, and the judging of one model.
- **Dropping choices and old records** at the center, and roll-ups that are made again after a replacement.
- **Needless marks.** Nothing checks that rule 8 lifts a mark as soon as it could.
- **The marks for what a restore destroys** are assumed, from `marks.pml` and `ledger/restored.go`. They miss a restore of both sides at once. After any restore, a span that is in two segments may count twice, and is assumed to be marked.
- **Today's rules are modelled at their best:** no receipt is lost, and the center knows exactly when one model contains another.
