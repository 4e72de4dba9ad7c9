# K1: fifteen tests or gates were loosened

**Status:** partly fixed. A second model, which wrote none of the changes, has judged each. Three are still looser, in whole or in part: T1, T4 and T13. T6 to T8 were put back since, by the model that changed the pace.

**Found by** a model's reading of the documents and the tests.

**Cause.** Each was changed with the design or after a failure, and nobody else confirmed that it stayed as strict.

**Fix.** The old bounds of T5 to T10 and T12 were tried. Each bound that was then tightened passed five runs of five. The others were judged by reading, but for T4, which was changed apart from this review.

| | Test | Verdict |
|---|---|---|
| T1 | `fidelity`'s gate on pairs of values | **Looser**, and left so: it is not applied to workloads |
| T2 | `check`, a service with unknown dimensions | As strict as the promise. Totals are still compared, and queried rows have upper bounds. In a regenerated span, a dimension that its row lacks is dealt like any attribute |
| T3 | The audit's `NothingInvented` | As strict. A wrong value always fails. A missing one passes only on a flagged span in the one test whose spool is too small |
| T4 | Data age in `check` | Back to three minutes in `test`. **Still lifted** in the [fault runs](../../docs/faults.md#figures) at full load, which miss it |
| T5 | `TestWorkloadsKeepWhatMustBeExact` | All gates are back, for the fleet since [H6](H6-timing-gates.md#the-fleet). It still has one seed |
| T6 | `TestOverloadIsTakenAtTheSpeedOfTheShard` | Back to the first bounds: a lag of 20 after 620 s, and the limit ends within 20 s. The later floor of 75% in any second is kept. For that the pace keeps 12 s of work, not 25, and a limit lasts while senders press on it. The test's region tells the pace of its refusals again |
| T7 | `TestEveryMinuteOfAFloodTakesNearlyAllThatOneCoreCan` | Back to a lag of 25, by the same change |
| T8 | `TestAWaveOfRequestsPaysBeforeItIsStored` | Back to 100. A new quota still begins with half a second, and repays that from what runs over |
| T9 | `TestAnIdleNodeDoesNotReplayAlone` | As strict, now at 26, down from 32. Two nodes replay 51 partitions by design, so 25 cannot be |
| T10 | `TestAnOffenderHarmsOnlyItself` | Back to 20 MiB |
| T11 | `TestValuesThatEveryEdgeLeftOutAreFlagged` | As strict, of the opposite rule: values that recur and are lost must be flagged. Nothing in it guards against the false flags of [G10](G10-flags-wrong.md) |
| T12 | `TestARestartOnANearlyFullDisk` | As strict. The restart finds 50 MiB free on a disk of either size. 500 MB passed once, but the rest is room for etcd's log before the fault |
| T13 | The simulation's seeds in `scripts/test` | **Looser**: 6 a core, not 8. Whether 8 fit CI's time was not measured |
| T14 | The tests of `internal/tools/load` | As strict. They compare what was sent, and the time limit only decided whether a slow machine sent it twice |
| T15 | `TestATrickleIsReadTwiceABeat` | As strict. Senders are now read twice a beat by design, and a read for each byte still fails |

Two more were tightened. `TestLossPastTheCopiesIsNeverShownAsComplete` lets marks last ten minutes after a loss, and now wants those windows to hold all that was acknowledged since.
The tests of `internal/span/record` no longer pass over the hidden dimension that lists the added keys.

**Tests.** None. It is about the tests themselves.
