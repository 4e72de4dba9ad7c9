# Blocks of history for today's sums

**The problem.** b28d206d adds sums up into blocks that last 13 months. Since it branched, sums have gained [exact counts](exact-counts.md), doubts, blanked credentials, keys that are dropped by window, and reading in bounded parts. Its blocks knew none of those.

## What a block had to gain

| Rule | How a block keeps it | Test |
|---|---|---|
| Every table, mark, flag and dimension adds up | A key is opaque to compaction, so doubts, systems, receipts and sampling thresholds need no code | `TestBlocksOfEveryLevelAddUpAsTheirWindowsDo`. `TestTheRandomRowsUseEveryFieldAndTable` fails if a row gains a field that it does not fill |
| A window without exact counts says so | Compaction adds the row `(no exact counts)` for each step with an old source | `TestWhatIsMadeOfOldFilesSaysThatItLacksExactCounts` |
| Old credentials are blanked | Rows can be unpacked only through their file's index, which blanks them. Counts by value are blanked as they leave their model | `TestSumsOfAnEarlierRelease…`, `TestDetailsKeepNoCredential…` |
| Dropped keys are hidden | A row is dated at its step's start, so a step is hidden if any of its windows is. A value's type is not kept, so any text that may be a map with the key is hidden too | `TestDetailsShowNothingOfAKeyThatIsDroppedLater`, and the first test above |
| A file vouches only for its own names | The index lists the services that a source may have folded away, as a merged file's did | `TestABlockVouchesOnlyForWhatAllItsFilesDo`, `TestAMergedFileOfVersion7KeepsItsFlagsInABlock` |
| No block is in memory whole | A large section says so in its first byte, and is unpacked in parts | `TestALargeSectionIsReadInParts` |

b28d206d's table of call counts was left out. It dropped the dimensions by which today's queries judge doubts, stores and hosts, and a block can skip its histograms anyway. We did not measure what it would gain.

Roll-ups and merged files are no longer written, so two tests changed. `TestAMergedFileOfEarlierVersionsAddsUpAsTheyDo` is now `TestVersion3CompactsAsRowsWithUnknownDimensionsBesideNewOnes` with the first test above.
`TestAMergedFileVouchesOnlyForWhatAllItsFilesDo` is the fifth row's first test. It now compares the rows themselves, where it counted them.

## Names that never repeat

A model keeps 65,536 span names for a service, but the next model may have 65,536 others. A service with a slug in its span names, at 100 requests a second, has 260 million names in a month.
b28d206d added them all up in one map. So did the roll-ups, for a day.

`BenchmarkEverNewNames` makes the hours and then the day of such a service, which also calls a new host with each request.

| | Peak memory of the process | The day's block |
|---|---|---|
| Without limits | Over 10 GB | No result. The machine ran out of memory during the run |
| **With them** | **1.7 GB** | **6.7 MB, in 31 s on a busy machine** |

| Option | Verdict |
|---|---|
| Evict rare names while adding up, in one pass | Not built. A name that is evicted and comes again would be low, and look whole |
| **Stop at the limit, choose the names in a second pass, and add up in a third** | Chosen. The choice may be rough, since every row of a name then meets the same fate. An ordinary section pays nothing: the blocks of real minutes have the same bytes as before |

The catches are those of a model, so queries mark them with no new code. We checked that once through the ledger, with ten models of 56,000 new operations and hosts each: totals were exact, and each of five rare names was exact or marked.
The price is that such a service's rare names are gone after ten minutes, and that its calls to any one host are marked, as they are when a model folds hosts. Our first ranking put every service above every peer, and a flood of service names then took the busiest host's name. Each now has half of the room.
Profiles are not pruned again, so a day's block still grows with the stacks that it has.

## Sizes

These are of four consecutive minutes of one of twelve regions of the reference workload, at 500,000 spans/s with profiles, each fitted in one process. They have no rows of joins.

| One minute | MB |
|---|---|
| The model, of which trees are 23 and profiles' symbols 20 | 56 |
| What its query index keeps when it is lean: arrangements 24, prefaces 16, links 6 | 47 to 53 |
| The index's groups, which go when it becomes lean | 93 |
| Its sums, of which the ends of split calls and their pools are 10 | 46 |

| Minutes in a block | By window, MB | In one step, MB | Details, MB |
|---|---|---|---|
| 1 | 28.9 | 25.7 | 45.8 |
| 2 | 45.5 | 31.4 | 51.5 |
| 4 | 75.6 | 38.2 | 57.4 |

**The target of 100 MB for a region's minute is missed.** A minute takes 243 MB at first, about 170 with its blocks once it is lean, and about 125 once its own sums have gone.
The largest step left is the symbols. The link sends only their changes, but each stored model has them whole; to share them, stored files would have to depend on each other.
The next is the prefaces' outlines, which the model has in 0.7 MB, but only as one stream for all chunks.

**Thirteen months of twelve regions take about 15 TB for each copy, against a target of 20.** That is an extrapolation from the table above, with b28d206d's default ages, and no longer block was measured.

| For one region | Files | MB each, assumed | GB |
|---|---|---|---|
| Lean models, 48 hours | 2,880 | 106 | 305 |
| Their own sums, 26 hours | 1,560 | 46 | 72 |
| Ten minutes by window, 14 days | 2,016 | 165 | 333 |
| Hours, 35 days | 840 | 230 | 193 |
| Days, 90 days | 90 | 1,100 | 99 |
| Months | 14 | 2,300 | 32 |
| Details of ten minutes, hours and days | 2,016; 840; 400 | 65; 80; 110 | 242 |

## Two tests that had kept their names and lost checks

This build merges no records, so both begin with files that 1672ed94 wrote. In that change they had come to check only the counts of spans. They are as strict as in that release again, and passed with no change to the system.

| Test | What is back |
|---|---|
| `TestAMergeThatEtcdForgotIsFoundInItsFile` | Every answer of `history` must be what it was: calls, marks, timelines and PromQL. Its two backups were made by that release's own test, with merges of single windows and of merged records. Each also runs with the merged files unreadable at first, as `TestNoMergeCutsAcrossAFileThatCannotBeReadYet` did |
| `TestAMergedRecordThatIsLostShowsAsLostUntilItTurnsUp` | Every window of the record must be lost, where one was checked. Sums must be answered meanwhile, and the windows must stay lost through a loss of etcd's data |

The weaker version of the first is kept as `TestAMergeIsFoundInItsFileThoughEtcdForgotLaterWindowsToo`. Its etcd also lacks deliveries, so its answers rightly gain marks, and cannot be compared whole.

## Tests of 1672ed94 that have other names

| In the release | What guards its rule now |
|---|---|
| `TestRollUpAddsTheWindowsThatAreKept` | `TestABlockAddsTheWindowsThatAreKept`, since blocks replace roll-ups |
| `TestVersion3RollsUpAsRowsWithUnknownDimensionsBesideNewOnes` | `TestVersion3CompactsAsRowsWithUnknownDimensionsBesideNewOnes`, likewise |
| `TestACallWhoseServerSamplesMoreIsEstimatedOnce` | `TestACallWhoseServerSamplesMoreIsEstimatedOnceAtEachEnd`, since [W200](bugs/W200-estimates-double-calls-to-a-sampled-server.md) gave each end its own estimate |
