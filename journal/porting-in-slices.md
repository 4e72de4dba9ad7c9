# Bringing b28d206d onto 1672ed94, in slices

**The problem.** Two lines of work grew from c298602d. Release 1672ed94 fixed bugs. [Commit b28d206d](unreleased-work.md) has search, Grafana's APIs, sign-in, a chart, long history and a faster edge, but lacks those fixes and cannot read that release's data.

## The options

| Way | What happened when it was tried | Verdict |
|---|---|---|
| Replay the release's 339 commits on b28d206d | Of the 244 that change the product, 116 conflict, in 800 hunks | Nothing can be released until the last commit |
| One merge, from the lowest package up | It has 751 conflicting hunks. The lowest four packages were resolved, and the model needs new designs | No test of the system runs until everything compiles |
| **Slices, each merged three ways, with the release's tests deciding every dispute** | The first four slices took 92 hunks | Chosen |

## What has come over

The faster walk over spans, JFR and OTLP profiles, sign-in, the chart, search, TraceQL, Tempo's and Pyroscope's APIs, typed marks, the pages and the stable API, [the window's fingerprints on disk](window-on-disk.md), and the guide.
Then came [shared values](shared-values.md), [the model](porting-the-model.md) with spelled values, [the span index](one-index.md), [lists of ends](lists-of-ends.md), [early trees](early-parts.md), the center's copy of request digests, and the shard's prefetches and shared replays.
[Stored slots](stored-slots.md) are ported and wait for a measurement. Running sums, blocks of history and the bucket have not come, nor have the loose files of `internal/model` moved into packages.

## What merged cleanly and was wrong

Conflicts were the small part. Each slice was then read against the release's bug files, and tried on real processes, by a model that had not ported it. None of these had a conflict marker, and the packages' tests passed with them.

| Defect | Found by |
|---|---|
| Intake skipped short texts in which the release's scanner finds credentials | Planted credentials |
| The reader of damaged segments took the new literal integers for unknown codes | A damaged segment |
| Search obeyed only each edge's own `drop_keys` | A search by a dropped key |
| `bucket` and three `retain_…` settings were accepted and ignored | Generating the manual's tables, which named constants that do not exist |
| The tuning of heap and processors for the other line's edge came along | Reading |
| Retired tokens of viewers and proxies came back after a rejoin | Reading the files of E5 and E7 |
| A dropped `span_name` stayed in stored and spooled profiles | Reading |
| TraceQL matched no span of a very large trace | Reading |
| The guide gave a Collector a whole file of tokens | Reading the file of L6 |

So a feature that is new to a line must be held against every rule that the line has gained, and its own tests cannot do that.

## Comments after the renames

The 441 renames were applied by type information, which leaves comments alone, and [replacing words by pattern](words.md#how-it-was-done) had made nonsense before.
A throwaway program took b28d206d's comments for each declaration whose code is the same on both lines, and whose comments the release had not touched. It skipped any comment that names something that is not here yet.
That renewed 308 declarations, and 80 more comments got their declaration's new name. The other comments in `model`, `sums` and `ledger` still use some old words, until their slices come.

## Tests of the release that are gone

| Test | What guards its rule now |
|---|---|
| `TestAFileHasWhatCameBeforeAndAfterItWasPrepared` | `TestAFileHasAllItsRuns` |
| `TestANodeIsFilledOnlyOnceItsNewVoterHasItsFiles` | `TestTheOnlyHolderOfNamelessFilesIsNotReadyHoweverLongItWaits` |
| `TestLateSpansThatWereNotLookedForEverywhereAreMarked` | `TestAClockThatStandsStillCostsBoundedReads`. No look-up is cut short any more, so the mark is gone |
| `TestALargeModelWithoutTraits`, `TestASmallModelWithoutTraits` | The same, named `…WithoutSharedValues` |
| `TestCallsWithASpanThatWasSampledOutAreEstimatedOnTheirEdge` | `TestCallsWithASpanThatWasSampledOutAreEstimatedByTheOther` |
| `TestFailuresAtANewAddressCountForItsServiceInAnyRegion` | `TestFailuresAtANewAddressAreSentToItAndMarked` |
| `TestFirstMessagesCountOnceThoughTheirConsumersAreElsewhereAndLater` | `TestFirstMessagesAreReceivedOnceThoughTheirConsumersAreElsewhereAndLater` |

The last three were expected to fail, and now ask for [the exact counts](exact-counts.md) and a doubt. The entries on values, the model and the span index name the other tests that went with their mechanisms.
