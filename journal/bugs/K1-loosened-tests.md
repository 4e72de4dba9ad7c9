# K1: tests or gates were loosened

**Status:** partly fixed. Four checks still ask for less than they once did:

- The fault runs at full load do not fail when data is over three minutes old (T4).
- While a node is damaged, nothing checks how long an export takes (T18).
- Under the race detector, tests in virtual time get one processor, since the detector itself can crash on several (T35).
- Some durations in the service graph may be flagged as coarsened, where none could be (T41).

The first waits for the redesign of the region. The gate on pairs of values (T1) is still not applied to generated workloads, and is now a limit in `docs/reference/promises.md`.

A later review found these checks too weak, and they still are:

- In a run with a mark or a flag, the audit's calls may be 1% short, and absent in a flagged window.
- The gate on bursts ignores keys with under 50 spans.
- No test in CI floods real processes past their CPU, and most scripts of `test/cases` are too long, or too sensitive to a busy machine, for CI.

It also found that the test of a known bug could never fail, that CI ran no script of `test/cases`, and that tests on real captures were skipped there without their data. Those three are fixed.
So are three checks that any mark satisfied. The audit and the simulation's oracle now excuse only what was taken in the time whose data a test destroyed, and `requireLoss` wants a short count.

The audit now wants every call of a run without marks or flags. The calls that it had found missing were those whose callers it never sent.
And CI applies its rule `Recovers`, in `TestThreeMinutesAfterTheLastFaultAllIsCountedAndNothingIsRefused`. A build in which one edge never ends its push-back failed that test on that rule alone, and passed `TestLinkCutUntilTheSpoolIsFull`.

**The audit's 100%.** `checkAllJoined` is stricter than the gate of 99%, and rightly: a call that is not joined must mark its window. It judges only a final answer with no gap, mark or flag, after every acknowledged span's window was applied.
So chance can fail it only if the center leaves an unjoined call unmarked, which is a bug. Of twelve audited runs on real processes, four had no mark and passed it. The other eight were passed over.

**Found by** a model's reading of the documents and the tests.

**Cause.** Each was changed with the design or after a failure, and nobody else confirmed that it stayed as strict.

**Fix.** The old bounds of T5 to T10 and T12 were tried. Each bound that was then tightened passed five runs of five. The others were judged by reading, but for T4, which was changed apart from this review.
A third model read T6 to T8 after they were put back, and judged T16 to T24. A fourth judged T25 to T27, and put back what they had dropped.
After release 732badbd, a model that wrote none of the changes judged the six that were still looser again, and T28 and all that follow.

| | Test | Verdict |
|---|---|---|
| T1 | `fidelity`'s gate on pairs of values | **Looser**, and now a limit: it is not applied to workloads, which miss it. Their searches are tested instead |
| T2 | `check`, a service with unknown dimensions | As strict as the promise. Totals are still compared, and queried rows have upper bounds. In a regenerated span, a dimension that its row lacks is dealt like any attribute |
| T3 | The audit's `NothingInvented` | As strict. A wrong value always fails. A missing one passes only on a flagged span in the one test whose spool is too small |
| T4 | Data age in `check` | Back to three minutes in `test`. **Still lifted** in the [fault runs](../../docs/reference/faults.md#figures) at full load, which miss it ([D15](D15-kills-in-turn.md)). It waits for the redesign of the region |
| T5 | `TestWorkloadsKeepWhatMustBeExact` | All gates are back, for the fleet since [H6](H6-timing-gates.md#the-fleet). It still has one seed |
| T6 | `TestOverloadIsTakenAtTheSpeedOfTheShard` | Back to the first bounds: a lag of 20 after 620 s, and the limit ends within 20 s. The later floor of 75% in any second is kept, and a second run lasts over 5,000 s. For that the pace keeps 12 s of work, not 25, and a limit lasts while senders press on it. The test's region tells the pace of its refusals again |
| T7 | `TestEveryMinuteOfAFloodTakesNearlyAllThatOneCoreCan` | Back to a lag of 25, by the same change. This, T6 and T16 [went with the controller](../counted-tier.md#the-tests-of-the-controller). Their bounds on the lag are back. That entry lists three things which the new pace gives up on purpose: a limit that ends within 20 s, and two floors on a single second's intake, which a lag of over 35 s may now break to keep data fresh. The model of those tests also gained a rate limiter's savings, which makes its checks of refusals **looser**; the entry gives the cost |
| T8 | `TestAWaveOfRequestsPaysBeforeItIsStored` | Back to 100. A new quota still begins with half a second, and repays that from what runs over |
| T9 | `TestAnIdleNodeDoesNotReplayAlone` | As strict, now at 26, down from 32. Two nodes replay 51 partitions by design, so 25 cannot be |
| T10 | `TestAnOffenderHarmsOnlyItself` | Back to 20 MiB |
| T11 | `TestValuesThatEveryEdgeLeftOutAreFlagged` | As strict, of the opposite rule: values that recur and are lost must be flagged. Nothing in it guards against the false flags of [G10](G10-flags-wrong.md) |
| T12 | `TestARestartOnANearlyFullDisk` | As strict. The restart finds 50 MiB free on a disk of either size. 500 MB passed once, but the rest is room for etcd's log before the fault |
| T13 | The simulation's seeds in `scripts/test` | Back to 8 a core |
| T14 | The tests of `internal/tools/load` | As strict. They compare what was sent, and the time limit only decided whether a slow machine sent it twice |
| T15 | `TestATrickleIsReadTwiceABeat` | As strict. Senders are now read twice a beat by design, and a read for each byte still fails |
| T16 | `TestAShardWithCPUToSpareTakesWhatFitsItsMemory` | Back to 10 s, from 21. The limit now ends once the load has fallen and there is room for half of another burst |
| T17 | The audit's graphs, since [G29](G29-graphs-withhold-applied-windows.md) | As strict as the promise since [G44](G44-graphs-held-back.md). This table said 3 minutes while the audit allowed 10, and G44's first 3 minutes were counted from an applied window. They are now 180 s by the clock. Each window that a graph leaves out is still judged |
| T18 | `TestOneDamagedNode`'s pause of 15 s | **Looser** in one way: only `windows` and `operations` are timed. An export may wait 20 s for a region's keys by design, so the old bound cannot come back while it does. Stricter in another: the run's first and last seconds count |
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

## Changes before 732badbd that this file had missed

A review of that release found these.

| | Test | Verdict |
|---|---|---|
| T28 | `TestOneDamagedNode` and `TestARolesHolderFails`, which no script ran | `scripts/test` now runs one seed of the first, and the leader's four faults of the second. The other four roles still run only with `-all-roles` |
| T29 | `TestRegionThatLosesAllItsEtcdDataCountsItsSegments`, which judged only the second epoch | It wants every span again. That change dropped its check that no window is lost, which is back too |
| T30 | `TestCommitsGoOnAfterAFailedWriteWhileTheLeadersDiskHangs`, deleted | Back, line for line |
| T31 | `TestEdgesThatCannotReachEachOtherStopNoRegion` | Back to five minutes |
| T32 | `test/drills/soak.py` | The file is again as it was before it was shortened. It was not run for this review, and no pass is on record |
| T33 | `fillDisks` in `test/sim`: 45 s of refusals, not 3 minutes | As strict. It is a set-up, and the test then asserts that the disks are full. With 3 minutes it had not ended after 100 s, since intake is now paced and keeps taking a little |
| T34 | `TestFingerprintsAndSegmentsAreDeleted`, which crowds the disks | It follows the longer life of fingerprints, and now allows exactly one file of digests for each window. Their going after two days is tested in `internal/edge/leader`, though not on a disk |
| T35 | The race detector | Two simulations of the center are back under it, and took 35 s each. **Looser** in that packages in virtual time get one processor ([K6](K6-race-detector-crashes.md)). The detector goes by the order of events, so one processor hides few races |
| T36 | The long mix in `docs/reference/faults.md`: 70 minutes, not 40 | As strict. That is the time limit of `go test`, and no bound on the system |
| T37 | The oracle of `internal/edge/segment`: a lost segment may shrink | As strict. A loss still fails every run that may not lose, and frames may not vanish without one |
| T38 | `TestOnlyTheOffenderIsCoarsened` | Back to one flagged service while the budget has room for the others. A smaller budget may flag its callee, and every tree without the offender must keep its shape. It runs only without timed trees |
| T39 | `TestAPageKeepsTheStartOfALongIncident` | Minutes 90 and 110 are back |

## Changes since 732badbd

Every deleted or changed line of a test, of a harness and of `scripts/test` was read. Where a change looked needless, the old lines were run on the new code.

**Still looser.**

| | Test | Change, and what the old lines do now |
|---|---|---|
| T41 | `toldOrMarked` in `internal/center/query` | Durations of calls to `(callee not seen)` or to an internal host may be flagged. Without the second, seed 2 fails, and without the first, seed 1. Such calls were once given to a service by a guess. Their counts are still compared exactly |

**Looser without need, and strict again.** Each passes.

| | Test | What had been dropped |
|---|---|---|
| T40 | `TestRetentionBySize` | Its center had been given 44,000 bytes, as models had grown. It has 40,000 again, and today's code would pass with 36,000 |
| T42 | `TestTimingGatesHoldInHardCases` | One gate was applied to the mean of three seeds. The first seed must meet it by itself again. It does so narrowly, with 0.048 against 0.05, and the second seed has 0.052 |
| T43 | `TestSumsThatOutlivedTheirModelsAreRecovered` | It had gained a minute's wait. Without that it passed 200 runs of 200 |
| T44 | `TestARestoredOrRebuiltCenterShowsWhatItMissed` | A late span had been taken out of its workload. Both workloads now run |
| T45 | The voters | Two deleted cases had no successor: two voters that were given up return together, and a lone voter restarts with a longer list |
| T46 | `TestFieldCase29FailuresThatOnlyTheCallerSees` | Its clients now name the service. The first two workloads are a test of their own, which wants the same share of failures on two edges |
| T47 | The audit's calls | It skipped the new node `(caller not seen)`. Those calls and the joined ones together may now not exceed what was sent. `check` and `TestEveryViewAgreesWithTheRecord` still skip that node, and judge all other edges as before |
| T48 | The audit, the simulation's oracle and `test/unknowns` | They skip some checks in a coarsened window, and lost traits have become a kind of coarsening. That flag now excuses nothing |
| T57 | `TestDrainedNodeLeavesForGood`, `TestThreeNodesOfSevenDeclaredLost` and `TestOneRegionCannotWriteAnothersWindows` | A drain, a lease's end and a log line had each been given three more minutes |
| T58 | `TestNoEdgeRemovesDataThatIsNeitherCountedNorElsewhere` | It had let a copy of an uncommitted segment go, and the last copy of a model without a name |

**Changed with the behaviour that a fix asks for.**

| | Tests | Verdict |
|---|---|---|
| T49 | The other tests of voters (B16, D43) | Those of edited lists went with that procedure, and their faults have successors that want no write lost, but for one. No model or case in `test/models` was removed. B16's first test asked for the impossible; its workload remains, and wants the second history kept and marked. A lone voter whose new voters die for good as they join has no test now, since its timing would decide the verdict. It carried on in six trials of six |
| T50 | The clocks (D18) | Two tests now want a jump not followed, which D18 asks for. A long step also runs without a center, which is stricter. A sleep now shows on the boot clock, and one that does not has a test of its own |
| T51 | `TestASnapshotOfEveryDeviceIsNoticed` (B8), and the marked tests of C10, G7, B7 and G10 | They never passed. Their successors are ordinary tests of what can be known |
| T52 | Five tests of guessed callees, and `TestTheCallsToACalleeThatIsDownCountForIt` | They asked for the guess. `TestAnUnansweredCallCountsForWhatItsSpanNames` has their kinds of peer. One deletion lost a right answer: `TestANewVersionsEmptyPollsAreNoMessages` now gets 11 messages for 1, with no mark. That is part of [F21](F21-receive-counts-twice.md), which is open |
| T53 | The other tests of calls | Stricter: they name each call from `(caller not seen)`. F6's marked test passes only because its server gained a tag. A bare one is still not joined, as `docs/internals/model.md` says |
| T54 | Three tests of another installation's files (B19) | Folders are now refused, which real processes test. A single file that is copied into a node's own folder was caught before, and is not now |
| T55 | `internal/model/attrs` (H8) | The digest pinned wrong values, so it had to go. Exact values are now compared with the model's counts. No test pins which span gets which value, and a search of a pooled value must now find nothing |
| T56 | Resends (C8), lost windows (N1), values by window (N3), `selects` in `internal/model/regen` (P2), functions (N5), profiles without a time (N2), credentials (N4), tokens and listening (E6), offenders and traits (G10, H2) | Each follows its fix. A bound on durations now takes a span's whole bucket, and the fuzz test of intake takes a request with credentials as it was blanked |

**Unchanged in strictness.**

- The frozen data of both earlier releases is the same, byte for byte. The upgrade test now runs from three releases and compares answers.
- `scripts/test` and `scripts/races` run every test that the release's script ran, with the detector wherever it had it. `internal/center/query` now gets one processor under it, and packages in real time get four, where both had all.
  For an hour, a pattern that was not anchored left out every package whose tests import the voters. Its author found that, and reading the script had not shown it; the lists of packages were then compared.
- The scripts of faults and the drills changed only to use TLS.
- `TestRealCapturesThroughCollectorsWhileNodesAreKilled` is new. Its first draft denied every flag, which was wrong: `docs/internals/model.md` says that a shard that restarts flags `joins of cut trees`. It allows that flag alone, and wants exact counts.
  It would not notice that flag in a window before the first kill, and `check` skips the edges of a flagged service.

## Changes since 1672ed94

A model that wrote none of these read them, and ran the first three against code that it had broken on purpose.

| | Test | Verdict |
|---|---|---|
| T59 | `TestRecordsThatWereSetAsideOutliveTheRegionsEtcd`, whose span is now set aside because fingerprints are away | As strict. It still wants an exact count, and now waits until the span's segment has gone. If a receipt's files are not taken over, it fails 3 runs of 3. It has one loss of etcd's data, where the old set-up needed two |
| T60 | `TestADrainCountsNoCopyOnANodeThatHasJustStopped`, which now stops the node before the drain ([L184](L184-drain-counts-a-stopped-node.md)) | As strict. The old order asked a node to stay that rightly held nothing. If `custody.running` asks nobody, it fails 200 runs of 200. Otherwise it passed 600 of 600 |
| T61 | `TestADrainThatWasOverBeginsAgainIfItsCopyIsNeeded`, which keeps the old order | Right, and no weaker than the old test was true. The same break failed it in 195 runs of 200. In the others the node had given up its copy, so T60 is the guard that always bites |
| T62 | `TestARecordOfConsumedBytesStaysWhileTheyMayBeReadAgain` | It follows the design: the center now keeps the records of lost segments. Its check of `AwaitLost` went with that. No test had guarded the limit of 32 records, whose removal was [L310](L310-records-pile-up-while-data-waits.md) |
| T63 | `TestEveryWriterOfABackupIsReplayed`, deleted with coverage | Back, line for line |
| T64 | Seven simulations of L30, L93, L210 and L211 | Stricter. They were expected to fail, and must now pass with the same steps. The edits to `spoilNextModel` and to two tests of `internal/edge/shard` only follow a version and names |

## What became limits

The same model was asked whether any system could fix these.

| Limit | Verdict |
|---|---|
| Snapshots of every device, with one region (B8) | None could. Every byte is as after a power cut |
| Work that comes after a real trace was fetched | None could. A trace has no end marker |
| A resend in another batch after two days | Every system with a finite disk has such a horizon. Two days is our choice |
| A resend after every copy of its fingerprints was lost (C10) | None could for another batch. **The same request could be known**, if the digests of requests went to the center with each model, at about 0.1 Mbit/s. That was proposed and not built |
| Pairs of values that are counted apart | None could within the link's budget, when many keys are independent. It is the price of shipping a model, and a system that ships spans does not pay it |
| A model with both replayed and new data (A10) | **It could be fixed**, by sealing the two kinds apart wherever the region knows that it replays. Until then it hides acknowledged spans, in marked windows |
| A segment that is older than the fingerprints reach (A7) | None could count it exactly. The file is kept and the windows are marked |
| A segment whose node returns after `declare-lost` (A7) | **It could be fixed** while the fingerprints reach, as for a longer copy. The operator has given it up, and the windows are marked |

**Weaker since c298602d,** as models that wrote none of these changes judged them.

| Check | What it lets pass |
|---|---|
| `check`'s bound on calls | It is now the true count, since a server whose client was lost may be paired (V3). Each lost client can hide one call too many |
| The audit's check of gaps | Profiles, totals and edges may show in a lost window that lists no spans (V5) |
| `TestCallsAddUpToRequests` and the story of `center/query` | Their workloads avoid the rule of V2 |
| The scripts of V5 and D16+ | The edge now makes their model again, so they no longer reach a lost one. Only the Go tests of those bugs do |
| The rulers of `once_a_window_test.go` | Those that ask about windows' ends send a `step`. One that does not is W102 |
| "A quiet gateway" in `renderings_test.go` | It wanted the failed calls on the gateway's edge, as c298602d had them, and was expected to fail. It now wants them on the edge to `bank`, which they never reached, in a marked answer (W60). Its spans are those of a dead `bank` behind an alias, so one of the two must be a guess unless both stay on the edge of the name that they state |
| `TestAClockThatStandsStillCostsBoundedReads` | A first look-up may take 8,080 reads, and not 64 (L40) |

**Tests.** None is expected to fail. T1 is a limit in `docs/reference/promises.md`: 36% of a workload's regenerated spans have a pair of values that never came together, where the gate allows 0.5%.
`TestNoSearchVouchesForValuesThatNeverCameTogether` in `internal/model/values` checks that no search returns a span for such a pair.
