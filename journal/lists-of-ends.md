# The center's lists of ends

[One way to join cut traces](one-index.md) has the design and the figures of b28d206d. This entry says which of its parts at the center were taken, and what had to change for the fixes that were made meanwhile.

## The problem

Without claims, every late child is an answer from a span index. Each answer made all of a model's earlier answers again, and each step read the whole lists of every model in reach.

## What we took

- **Lists in columns.** A step reads 5 bytes of each end in reach, and the rest only where a key matches.
- **A second list for small answers.** Only an answer's new anchors are looked up in the model.
- **Flat parents and unplaced fragments,** which narrow the marks of a model that ran short of room.
- **A mark on requests served** where a parent that could nest them was lost. A claim used to find that parent without the span index.

`BenchmarkJoins` in `center/ledger` gives a region's cost in its 17th minute. There were two regions at 30,000 spans/s, and one span in 5,000 came 1 to 14 windows late.
Each build fitted its own models. They ran once, side by side, on a machine that other work had saturated.

| | 1672ed94 | Now |
|---|---|---|
| Applying the model, and the step after it: CPU-s | 11.5 | 8.5 |
| MB read | 309 | 33 |
| Taking the answers, and the steps after them: CPU-s | 17.8 | 8.2 |
| MB read | 2,091 | 220 |
| The first model's ends and answers, MB | 2.3 | 1.5 |

That is both of the first two together, with the smaller span index; we did not time them apart. What is left of taking answers is about half a second for each old model that gets one. We did not profile that, nor run the full rate.

## What had to change

| The fix that had to survive | How |
|---|---|
| An end has a stamp, by which layers are told apart across a cut | That made an end 44 bytes, against 32 in the old lists, and ends last as long as sums. So each list says how wide its fields are. A root client's two ends take 24 and 30 |
| An open call is assigned the duration that is nearest to its own | A count no longer says which durations a pool has left. So a list of answers stores the histogram of those that were taken |
| A file that cannot be read stops no join | Lists are read on demand, so a read can fail in the middle of a step. That step fails, and the stand-in is ready for the next. A list of answers is made again from the numbered anchors, with the same durations |
| Lost joins are made again | A step leaves out the answers after the one that it is given |

A list of an earlier release is converted when it is read. For the hour after an upgrade, a step has hundreds of those open, so it keeps only their keys, and converts one again if it needs more.

## What we left

| Part | Why |
|---|---|
| The model's structure, for looking up anchors | It saved 2.7 CPU-s a model, for 19 MB that must be deleted after two hours. Without it, a callee that comes after its caller's model was lost is marked and not joined, as before |
| Deleting ends after two hours | A center that has lost its etcd data joins every window again from them, and so does the repair of lost joins |
| A step that waits for the answers that are about to come | Its gain was never measured, and rules now depend on when each step is filed |

## What went wrong

- The code that assigned durations cleared an end's own before it looked for the nearest. Counts were right, and only the percentiles in four of the instrumentations showed it.
- The mark on requests first covered every window whose calls had lost a model, and `test/unknowns` found marks with no cause. An anchor's stamp shows whether it is a client's, even without its model, so the mark now needs a parent that could nest a request.

## Tests that changed

| Test | Change | What guards its rule |
|---|---|---|
| `TestCallsWhoseEndsAreFarApart`, a lost shard with a caller that is not found | It expects no mark. Shards remember nothing now, so a restart hides no parent, and this one never existed | The three cases before it, in which the caller is found after a restart |
| `TestJoinedCallsAreRecoveredWithTheLedger` | With the answers lost, a late consumer's call is missing too, under the same mark. Its claim used to need no answer | The same test |
| `TestAQueryThatALateChildMayAnswerIsFlagged` | It reads models that 1672ed94 fitted, since only claims leave that doubt | The same test, and `TestALateChildAnswersItsOwnQueryAmongLikeOnes` for today's models |
| `TestLostJoinsOfAnEarlierReleaseMarkTheirWindows` | It loses a model too, since lost joins alone are now made again | The same test |
| `TestEndsAreFoundByKeyWhicheverListIsLonger`, `FuzzEnds` | They use the new lists | The same tests |
| Those that use `querytest.Fit`, and two in `analysis` | A model without a span index holds the keys of all its spans or of none. `Fit` keeps them if a trace looks cut | The same tests |
