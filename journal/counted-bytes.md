# The center keeps the bytes that each model counted

**This design is checked in Spin, and not built.** It would end [L93](bugs/L93-recovered-data-that-stays-uncounted.md), and [L30](bugs/L30-partly-replayed-model.md) wherever the segments remain.
The model is [counted-bytes.pml](counted-bytes.pml). Move it to `test/models` when the design is built. Until then:

```sh
MEMORY=8000 xargs -L 1 test/models/run < journal/counted-bytes.cases
```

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

## What to build

### The record

`position.Consumed` gains four fields, and is keyed by `ID` in etcd. The region record, the spool entry, the receipt and the ledger record each need a new version.

| Field | Meaning |
|---|---|
| `ID` | 128 random bits for each attempt at a commit. `Entry.Hash` will not do, as a withdrawn entry keeps it, and the record is needed before the entry is made |
| `End` | The window's end, which `Choice.Has` needs. A region that starts anew may take another length |
| `Skipped` | A copy of each record that it passed over, clipped to its own ranges. `In` is false where one of those is true. They are copies since such a model may never reach the center |
| `Leaned` | The ids of the models whose fingerprints made a shard drop a span. Naming too many is safe, and only prevents replacing and lifting |

`ConsumedBy` reports the ids that its tenure had, and the commit fails if they differ between tenures. A record *left nothing* of a range that is in `Whole` and in no tenure's `Unread`.

The ranges and ids go into `spool.Entry`, under its hash. The choices go into a file that is staged with the model and named by the entry, so `mostChoiceBytes` can go. The model's label has both, in place of the receipt's `Progress`.
A withdrawn or lost entry keeps its ranges. The center stores the record in the model's label too, so that a model which turns up there has it.

### The messages

| Route | Request | Reply |
|---|---|---|
| `deliver` | As today, with each window's choices. Those in `Skipped` go by id if they crossed before | As today, plus the ids that do not count. A refused model is stored and confirmed, so the chain goes on. Each window is judged after the one before it is booked |
| `counted`, new | Each segment that has a record in etcd, and the ids of the region's records and fingerprints | The records of counted models that overlap those segments; which of the ids count; and the ids of counted models within the duplicate horizon. It goes in pages |

The shipper asks between deliveries, and applies the reply in one transaction, on the condition that the spool and the state are unchanged. That does rules 4, 9, 12 and 16, and ends the wait of rule 11.
A refusal is applied by the transaction that confirms it. A confirmation that is lost must not be inferred from the heartbeat's tip alone, since that does not say whether the model counted; the question of rule 10 does.
`State` gains the set of waiting segments, which cuts leave out and report as unread. `Retained` gains a flag that `stillRetained` does not release. A region that would drop a record past `mostConsumed` makes that segment wait if it is ever cut again.

### Size

| Part of a window's record | Bytes | Method |
|---|---|---|
| Ranges of 4 writers | 1,817 as JSON; 417 with zstd | Today's type, with 7 ranges a writer and random offsets |
| Ranges of 80 writers | 35,410; 5,750 | Likewise |
| A cascade for 100, 1,000, 10,000 or 100,000 exceptions among 500,000 | 286; 2,165; 15,411; 94,875 | `dedup.NewCascade`, on random labels |
| All choices | Up to 768 KiB today, or 0.1 Mbit/s | The limit in the code. We did not measure a real window's |
| `Skipped` | One more window's choices at the default grace, on disk and not on the link | Arithmetic |

The center needs a window's choices only until a counted model settles those ranges, which is normally the next. After that it can answer that the range is counted whole. Ranges and ids must stay for as long as a copy may return.
A segment from before the oldest record that is kept stays unread and marked, as today.

### Code to delete

| Where | What | Lines |
|---|---|---|
| `center/ledger` | `writers.go` and `repeats.go`; `leftBy` and `outgrownBy` in `inplace.go` | About 300 |
| `edge/position` | `progress.go` and `writers.go`; `State.Replayed` | 115 |
| `edge/segment` | `register.go` | 56 |
| `edge/shard` | `replayed.go`, and the former history in `consumedOf` | About 45 |
| `edge/leader` | `replayed`, `oldestUncommitted`, `formerOf` and `withdrawConsumed`; `receipt.Progress` | About 75 |
| `link/spool` | `Origin` and `Stamps` | About 45 |

That is about 640 lines, by reading. `heritage.go`, `remains.go`, the receipts and the rest of `takeover.go` stay, by rule 15.

The tests that must then pass are `TestAnOldSegmentThatNoRecordSpeaksForCounts`, `TestAnOldSegmentThatNoReceiptKnowsCounts`, `TestASpooledModelCountsThoughASnapshotsModelHasPartOfItAndMore` and `TestASpanThatOnlyTheThirdVoterHasCountsAfterAQuickRestart`.
Each counterexample above should become a simulation.

## What stays wrong

A model whose segments had gone before the fault is refused whole if it conflicts with a counted one that it cannot replace. It is marked. Two models look the same however many spans they share, so no rule can mend that.
Rule 13 holds about two windows of raw data after each opening, for as long as the link is cut. If the disks fill, that hold must give way, with the same risk.

## Not modelled

- **Records that are set aside** lose their offsets today. They must keep their segment and range, be claimed by the model that counts them, and be left by the one that sets them aside. Otherwise two histories count their own copies.
- **Entries and segments of 1672ed94** have no records. Either `writers.go` stays until those have expired, or a recovery that spans the upgrade leaves them uncounted and marked. The first keeps today's promise.
- **The question and its answer are one step.** So are a commit, and the judging of one model.
- **Dropping choices and old records** at the center, and roll-ups that are made again after a replacement.
- **Needless marks.** Nothing checks that rule 8 lifts a mark as soon as it could.
- **The marks for what a restore destroys** are assumed, from `marks.pml` and `ledger/restored.go`. They miss a restore of both sides at once. After any restore, a span that is in two segments may count twice, and is assumed to be marked.
- **Today's rules are modelled at their best:** no receipt is lost, and the center knows exactly when one model contains another.
