# Thirteen months at the center

The design and its figures are b28d206d's, up to [the last section](#bringing-it-onto-release-1672ed94).

**Problem.** Each window had a record in etcd and in every node's memory, and only records named files. So 12 regions' history ended at 15 days, whatever the disk ([A12](bugs/A12-history-cap-silent.md)).
A study of 732badbd measured 510 MiB of heap and 9 s of loading for such a ledger, and 31 ms to plan each query, as that walked every record.

## The format

A prototype's figures, for the table of operations of 146 services over 60 minutes:

| | MB | Query of the busiest service, ms |
|---|---|---|
| The minutes' own sums | 32.9 | |
| **Each row once, with its total and its split into steps, in Rice codes** | **12.7** | **0.9** |
| Parquet | 20.9 | 7.0 |
| Pebble's sstable | 22.7 | 7.8 |
| Prometheus's native histograms | 43.3 | 37 |

What changed from that prototype:

- **A block is a sums file,** and a section unpacks into the rows that a model's sums have. Every reader of sums then read blocks with almost no change. It costs a second encoding and decoding of each histogram.
- **It is stored in parts,** and made a few services at a time. The prototype's day has 1.3 GB, and a stored file may have one. A month takes longer to make than a staged file may wait for its name.
- **Its arithmetic is safe for any count.** The prototype shifted counts by 24 bits, which a month's can overflow, and took its buckets' widths from `math.Log2`.

## Where the manifest lives

| | A file, with its name in etcd (the plan) | **A key in etcd for each block** |
|---|---|---|
| A node's view | Waits for a read of the file, and fails if that is away | Is whole at each revision |
| Each new block | Rewrites the file | Writes one key |
| etcd | Has the store's key for each file in any case | Has two keys for each file |

Only the second was built. Neither keeps etcd constant on local disks, and both bound it by the ages of the steps.

## Late spans

The plan numbered every change, and moved late rows to a file of their own. Here the records are that file: they stay for 26 hours or more, and one goes only when every block over its windows has it.
That needs no new numbers, as a block's `Through` does what a roll-up's did. It has a cost that was not measured: a block that is made again reads the whole sums of each model that has one late span for it.
A sender whose spans are late by anything up to a day makes that 1,440 files. A block is therefore made again only when the records that it lacks have tripled.

## What gives way when bytes are short

Dropping all fine steps first leaves a year of days, and no minutes of yesterday. Expiring the oldest first never reaches last month. So each file has an age as a share of its kind's usual life, and the most spent goes.
The first version counted a record as foldable only once its model had gone. A test that cut the limit to a quarter at once then kept 14 hours of five days, as nothing was foldable at that instant.

## Results

`go test ./internal/center/ledger -run MonthsOfHistory -v -timeout 0 -history-days 416 -history-regions 1` delivers every one-minute window to three nodes, with the default ages.
It cuts a node's power at a random write about twice a day, restores the region every 20 days, sends spans up to 100 days late, and holds counts, histograms, profiles, values, gaps and marks against a naive count.

| Day | Kills so far | etcd, MB | Loading the ledger, ms | Its memory, MB |
|---|---|---|---|---|
| 32 | 59 | 4.65 | 77 | 5.35 |
| 96 | 185 | 4.86 | 84 | 5.53 |
| 192 | 400 | 4.96 | 86 | 5.65 |
| 416 | 846 | 5.19 | 47 | 5.91 |

No answer was wrong. The run took 80 minutes, and was of a build from before the bucket, lean models and the last fixes to retention and recovery. What still grows is a block of details for each day, until those expire.
A run of 12 regions with ten-minute windows was stopped after its first check, at 32 days: etcd had 27 MB, which loaded in 0.5 s. Twelve regions by minute would take about 24 CPU-hours, most of it to fit and decode tiny models.
Without flags the test runs 52 days of two regions with shorter ages, through expiry, both on disks and with a failing bucket.

`go test ./internal/center/sums -run '^$' -bench Blocks -benchtime 1x -minutes 2`, on the reference workload at 100,000 spans/s, a fifth of its rate, on a machine with a load of over 100:

| Two minutes | MB | CPU-s |
|---|---|---|
| Their own tables of sums | 31.8 | |
| Their block of sums | 19.6 | 3.1 |
| Unpacking all its operations: counts, totals, or by step | | 0.04, 0.10, 0.16 |
| Taking the details out of their models, by asking for each row and key | | 23.3 |
| **The same, in one pass over each service** | | **7.1** |
| Their block of details | 16.8, of which values are 9.4 | 3.5 |

Three minutes' sums took 25.2 MB, so a further minute adds about a third of its own size. No block was measured at the full rate, and none longer than that.

## What went wrong

- **The UI's rates were up to 1.7 times too high for a baseline from last month.** The engine widened the range, and the page divided by the seconds that it had asked for. The page now aligns its ranges as the engine does.
- **Two tables were lost at first.** Roll-ups had no suspects, and were never read by window. Blocks are, so a change that the overview had listed went away after ten minutes. And the rows of deployments are dated at their model's window, whichever windows it has.
- **A service that one window had folded away showed a true zero there.** A file vouches for the names that it has, and a block has those of all its steps. Such a step now gets an empty row with a flag. `test/unknowns` found the one interface that ignored it, once it asked about windows without records.
- **A backlog lost details.** Models waited an hour past their age for their block, but in the data's time, and a backlog moves that by hours in a second. They now wait until bytes are short.
- **Calls were missing with no mark after the loss of etcd,** if they had been joined hours late and were not in a block yet. The checkpoint now marks them.
- **The first month's block stopped the process,** which looked for its parent. No shorter test had made one.

## Not done

- Profiles are not pruned again as they are added up, so a day's block grows with the stacks that it has. Its size is not known.
- Counts by value are kept by service, not by operation, which we had put at four to eight times the bytes.
- [D39](bugs/D39-small-center-of-three.md) remains on local disks.

## Bringing it onto release 1672ed94

That release [merged old records](merged-records.md), and had gained rules that b28d206d's blocks knew nothing of. Its tests decided each conflict. Merged records are still read, as sources of blocks, and nothing makes them any more.

| The release's rule | What blocks gained |
|---|---|
| A model may count in place of another, by its coverage | A block is outdated by any such change at or after its `Through`. Roll-ups counted the changes, but that count falls when records are deleted, and could then hide the next change |
| No span counts twice | The only copy of some sums cannot give a model back. So a model with spans in a folded window is *fixed*, and its rival is refused with a mark. To subtract its rows would not take back their flags. To keep such models out of blocks would make each block again 144 times for a sender that is a day late |
| A model that turns up is judged against the records | Each unbroken run of folded windows keeps one record without files. With no record at all, a replay of folded data would have counted |
| Marks are exact for merged windows | b28d206d joined runs past 256 in 30 days, which marks the windows in between. A run now takes about four bytes, in a list for its reason, and none is joined |
| A dropped key is hidden by window | No total is read across the time of a drop while anything finer is left, and a checkpoint keeps those times |
| Nothing is deleted without proof | A nameless block stays until the ledger has one at least as new. b28d206d gave it up if its period was not known to be lost |
| Nothing expires because merging is behind | Likewise for folding. b28d206d expired windows at 1.5 times the bound on records |
| A backup may have etcd's data from before its files | A checkpoint is taken whenever it has folded more than the ledger, and not only when the ledger ends before it. It may also come days late |
| Lost joins are made again from their ends | The ends stay as long as the record. This also ended [L60](bugs/L60-salvage-misses-calls-at-merged-records.md) |

b28d206d kept a window's ends in a file of their own, and deleted that after about two hours. We left that out. It cannot end [D45](bugs/D45-root-clients-keys.md), most of whose bytes are in the model, and lost joins could then not be made again. It costs 10 MB for each minute of two days.

The release's roll-ups are deleted at the upgrade, and not used meanwhile. To use them would have kept three rules for when one is out of date. Long ranges are slower until the blocks are made.

Folding frees a window's sums only together with its model. We first let short sums end no model at all, since the release gave models half of the bytes. Half the bytes of five days then kept 1.3 days of history, where folding earlier keeps all five.
So such sums now count with a model's 48 hours as their life, where b28d206d gave them 26. They also count only if every earlier window has its block, or an upgrade of a full center would have ended all older models for nothing.

### What went wrong

- **The first day's details went missing with no mark,** when their block was away during a recovery. The test for "this block had no finer ones" counted hours from before the region's first window.
- **A backlog's calls were lost with etcd, though marked.** They are filed hours after their windows, and a checkpoint waited only for those filed within an hour. The earlier test had skipped marked hours.
- **Two recoveries at once marked a block as lost that was there,** in about one run in twenty. One had named it, so the other did not find it among the nameless files, and that one's view of the ledger was not yet sure to have it.
- **A silent region's owner made one block without end.** A second model counts with the next window, so no block can have it until that comes, yet it made the block due.
- **Windows were folded as lost within seconds of a recovery,** before their files had been looked for. Folding now waits a day near windows that the center has lost.

### Left as it is

While a block is lost, spans that come late for its period go into a stand-in. If the block turns up after the only other copy of those has gone, neither has all that the other does. The period then stays marked as lost, and both files stay.
To add the two up would mend that. `TestBlocksThatWereAwayDuringARecoveryAreTakenBack` shows it for ten minutes of details with `-history-seed 3`.

### Tests that changed

| Was | Is |
|---|---|
| `TestHistoryOutlivesTheRecordsOfItsWindows` | The same, with folding in place of merging. Its third center, which merged twice, is `TestFoldingChangesNoWindowAndNoMark` and `TestMonthsOfHistory` |
| `TestMergedRecordsAreRecoveredFromTheirFiles`, `TestCallsAcrossTheLastMergedRecordAreRecovered` | `TestFoldedWindowsAreRecoveredFromTheirFiles` |
| `TestAMergedRecordThatIsLostShowsAsLostUntilItTurnsUp` | `TestABlockThatIsLostShowsAsLostUntilItTurnsUp`, and the same name on that release's files |
| `TestTheFilesOfMergedWindowsDoNotCountAgain` | `TestTheFilesOfFoldedWindowsDoNotCountAgain` |
| `TestAMergeThatEtcdForgotIsFoundInItsFile`, `TestNoMergeCutsAcrossAFileThatCannotBeReadYet` | `TestFoldingThatEtcdForgotIsFoundInItsFiles`, and `…InFilesThatCannotBeReadYet` |
| `TestAMergedFileCountsAfterOneOfItsWindowsDid` | `TestABlockCountsAfterOneOfItsWindowsDid` |
| `TestAMergedFileCountsThoughItReachesPastTheLedger` | `TestBlocksCountThoughTheyReachPastTheLedger` |
| `TestTheRecordsOfLostWindowsExpireNoMergedHistory`, `TestMergedRecordsExpire` | `TestTheRecordsOfLostWindowsExpireNoHistory`, `TestFoldedWindowsExpire` |
| `TestARollUpThatIsTooLargeHoldsUpNoOther` | `TestABlockThatIsTooLargeForAFileIsStoredInParts` |
| `TestARollUpThatLacksALostWindowIsMadeAgain` | `TestARollUpThatLacksALostWindowIsIgnoredAndDeleted` |

`merged_test.go` also holds the release's rules against a ledger that the release itself merged and stored.
