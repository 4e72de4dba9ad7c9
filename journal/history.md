# Thirteen months at the center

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
- If every copy of the checkpoint is away while etcd is recovered, the blocks stay on the disks, but are not taken back.
- [D39](bugs/D39-small-center-of-three.md) remains on local disks.
