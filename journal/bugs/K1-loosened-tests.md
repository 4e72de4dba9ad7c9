# K1: tests or gates were loosened

**Status:** partly fixed. A second model, which wrote none of the changes, has judged each. Six are still looser, in whole or in part: T1, T4, T13 and T16 to T18.

**Found by** a model's reading of the documents and the tests.

**Cause.** Each was changed with the design or after a failure, and nobody else confirmed that it stayed as strict.

**Fix.** The old bounds of T5 to T10 and T12 were tried. Each bound that was then tightened passed five runs of five. The others were judged by reading, but for T4, which was changed apart from this review.
A third model read T6 to T8 after they were put back, and judged T16 to T24. A fourth judged T25 to T27, and put back what they had dropped.

| | Test | Verdict |
|---|---|---|
| T1 | `fidelity`'s gate on pairs of values | **Looser**, and left so: it is not applied to workloads, which miss it |
| T2 | `check`, a service with unknown dimensions | As strict as the promise. Totals are still compared, and queried rows have upper bounds. In a regenerated span, a dimension that its row lacks is dealt like any attribute |
| T3 | The audit's `NothingInvented` | As strict. A wrong value always fails. A missing one passes only on a flagged span in the one test whose spool is too small |
| T4 | Data age in `check` | Back to three minutes in `test`. **Still lifted** in the [fault runs](../../docs/faults.md#figures) at full load, which miss it |
| T5 | `TestWorkloadsKeepWhatMustBeExact` | All gates are back, for the fleet since [H6](H6-timing-gates.md#the-fleet). It still has one seed |
| T6 | `TestOverloadIsTakenAtTheSpeedOfTheShard` | Back to the first bounds: a lag of 20 after 620 s, and the limit ends within 20 s. The later floor of 75% in any second is kept, and a second run lasts over 5,000 s. For that the pace keeps 12 s of work, not 25, and a limit lasts while senders press on it. The test's region tells the pace of its refusals again |
| T7 | `TestEveryMinuteOfAFloodTakesNearlyAllThatOneCoreCan` | Back to a lag of 25, by the same change |
| T8 | `TestAWaveOfRequestsPaysBeforeItIsStored` | Back to 100. A new quota still begins with half a second, and repays that from what runs over |
| T9 | `TestAnIdleNodeDoesNotReplayAlone` | As strict, now at 26, down from 32. Two nodes replay 51 partitions by design, so 25 cannot be |
| T10 | `TestAnOffenderHarmsOnlyItself` | Back to 20 MiB |
| T11 | `TestValuesThatEveryEdgeLeftOutAreFlagged` | As strict, of the opposite rule: values that recur and are lost must be flagged. Nothing in it guards against the false flags of [G10](G10-flags-wrong.md) |
| T12 | `TestARestartOnANearlyFullDisk` | As strict. The restart finds 50 MiB free on a disk of either size. 500 MB passed once, but the rest is room for etcd's log before the fault |
| T13 | The simulation's seeds in `scripts/test` | **Looser**: 6 a core, not 8. Whether 8 fit CI's time was not measured |
| T14 | The tests of `internal/tools/load` | As strict. They compare what was sent, and the time limit only decided whether a slow machine sent it twice |
| T15 | `TestATrickleIsReadTwiceABeat` | As strict. Senders are now read twice a beat by design, and a read for each byte still fails |
| T16 | `TestAShardWithCPUToSpareTakesWhatFitsItsMemory` | **Looser**: the limit ends within 21 s, not 10, which fails. Nothing may be refused meanwhile |
| T17 | The audit's graphs, since [G29](G29-graphs-withhold-applied-windows.md) | **Looser** in one way: a graph may say that it ends up to 3 minutes early, and the audit does not ask whether late spans warrant that. Only the tests of `internal/center/prom` do. Each window that it leaves out is still judged |
| T18 | `TestOneDamagedNode`'s pause of 15 s | **Looser** in one way: only `windows` and `operations` are timed, as an export may wait 20 s by design. Stricter in another: the run's first and last seconds count |
| T19 | `TestAnExemplarWithoutItsConsumerSaysSo`, and [G7](G7-real-traces-not-whole.md)'s marked test | As strict. Their late spans come after the 15 minutes of following. The first delay of 2 minutes is back beside that, and must give the whole trace |
| T20 | The two tests of keys in [D45](D45-root-clients-keys.md) | Their first workloads are back, and are expected to fail. The changed ones are tests of their own |
| T21 | The tests of cuts in `internal/center/query` | Stricter. A mark on a search or an export now fails them too |
| T22 | The two tests of syncs in [K3](K3-tests-that-fail-now-and-then.md) | As strict. Syncs take a fixed time, and there is room for exactly one commit |
| T23 | The simulation's clock steps | As strict. They had passed by stepping the center's clock too. They now also run with a center that denies the step, is cut off, or is down |
| T24 | `check`'s calls, since [K4](K4-check-wants-unsent-callers.md) | As strict as the promise. An unanswered request excuses calls only if it was due when their callers were. That is narrower than three windows of 60 s, but for callers that lag |
| T25 | `TestAClockStepThatTheCenterDeniesIsNotFollowed`, since [G32](G32-outage-passes-for-skew.md) | Stricter. Its crash had healed the link that it cut. It now restarts the edges with the link cut, and with it up |
| T26 | The later changes to T6 and T19 | As strict. T6's load falls after 620 s too, not only after the long run, and T19's last span comes at its earlier time |
| T27 | `pushBackKeys`, the quantile under a guard, intake's queue, and the store's harness | As strict. They gained cases, checks or an argument, and lost none |

Three more were tightened. `TestLossPastTheCopiesIsNeverShownAsComplete` lets marks last ten minutes after a loss, and now wants those windows to hold all that was acknowledged since.
The tests of `internal/span/record` no longer pass over the hidden dimension that lists the added keys.
The audit wants a mark where an edge refused because the keys filled their room, as it does for a full spool.

**Tests.** None is expected to fail. T1 is a limit in `docs/promises.md`: 36% of a workload's regenerated spans have a pair of values that never came together, where the gate allows 0.5%.
`TestNoSearchVouchesForValuesThatNeverCameTogether` in `internal/model/values` checks that no search returns a span for such a pair.
