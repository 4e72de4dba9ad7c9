# Opening old data, and data from a later build

Committing data directories as test fixtures raised two questions: what happens when a region comes back after years, and what a
build does with a format that is newer than it knows.

## A long outage

The leader committed one window at a time, each with a seal on every shard, a merge and a transaction. New data waits behind those
windows, and a year has 525,600 of them. Each also takes a spool entry, and a record in a ledger that holds about 250,000. This came
from reading the code; the old way was not timed.

- **Many empty windows in one transaction** removes the shards and the merge from the loop, but the cost still grows with the outage.
- **Starting a new chain** is quick, but the center then takes the region for rebuilt: it marks the day before as incomplete, and stops adding
  late spans across the break. Nothing was lost, so both are wrong.
- **Leaving out the whole outage** hides the spans that Collectors queued meanwhile, since a window without a model shows no data.

The leader now commits empty windows 500 at a time, and leaves out only those in which no span can count: from 10 minutes after the
outage began until 24 hours before it ended. The hash chain stays whole, which is how the center tells this gap from a restore. No format
changed. The shards needed no change either: their tenures are issued anew, and a new tenure starts from the region's state.

The frozen directories were opened by a build whose clock was 30 hours ahead, and by one nearly three years ahead. The test took 27 and 28 s,
most of it waiting for one window of 20 s and its grace. `TestReturnAfterYears` keeps this in the simulation.

## Later versions

The wrapper has always told an unknown version from a bad checksum, but its callers often did not. Six took a later version for damage:

| Where | What it did |
|---|---|
| A stored file | Deleted the copy |
| A stored file's name | Took the file for an orphan, and the spool then deleted it. Undelivered windows were lost |
| A spool entry | Passed over it, so its window was lost |
| A fingerprint file | Counted without it, and marked the windows |
| An entry of real traces | Deleted it as expired |
| The recall ring | Cut the file off, or deleted it |

Five were found by reading. The stored file's name was not: its code already kept files whose record it could not read, but only
in one of the two places that delete. A test found it, by raising the version of one kind of record for some minutes, lowering it again, and
holding the center's answers against what had been sent.

## Two differences after an upgrade from 732badbd

These figures are b28d206d's. A record of what was sent through an upgrade under load disagreed with the export in two ways. We suspected the conversion of old models, and the asks by key. Controls showed that both come from what that release stored.

| Run, of about 20,000 spans | Values in another window than their own | Fragments |
|---|---|---|
| 732badbd alone | 130 | 0 |
| The same data, exported by the new center | the same 130 | 0 |
| The new code alone | 0 | 0 |
| 732badbd, with its edge restarted halfway | 204 | 45 |
| 732badbd, with its edge upgraded halfway | 92 | 37 |

A model of version 4 does not say which of its windows a value belongs to, so the values of late spans mix with the others. The API says that those counts are inexact.

In the two runs whose fragments we listed, each was the late child of a root. The roots of that workload have a `db.*` attribute, and 732badbd kept no key for such a span. Only its shard's memory could join them, and any restart lost that.
The old release flagged the service; the new one gives only the fragment's own `tracefold.fragment`. Every span has a key now.

## Models 2 to 6 under shared values

Version 7 of the model has shared values in place of traits and grades. b28d206d had made that change without raising version 5, so no code could read the released versions 5 and 6 into the new types.

### The options

| Option | Cost | Verdict |
|---|---|---|
| Convert the file to version 7, so that nothing else knows an old one | Decoding a reference minute of 30 million spans took 45 CPU-s in b28d206d's journal. A center of 12 regions holds 34,560 models, so that is 430 CPU-hours at once, or 45 CPU-s in a query. The ledger names a model by its hash, a difference needs its base's bytes, and claims have no place in version 7 | Not built |
| Keep a copy of 1672ed94's decoders in `legacy`, and convert what they return | By the files' sizes, about 3,000 lines of groups and values that equal today's but for a few fields. `values.Table` would have to export its insides | Not built |
| **Give today's decoders a dialect, and convert only the traits** | 410 lines in `legacy`, 110 in `old*.go`, and about 20 changed lines in the decoders | Chosen |

Comparing the decoders showed how little differs: a cell's waits, the flag beside a fraction, four fields of a table of values, the pages of links, and the traits.
The price is that the border is not perfect. Only `legacy.Of` decides what a version has, but the decoders still branch on its answer. The branches for version 2 in `group`, `names` and `regen` are as they were.

A stored query index is read as it is. Its arrangement gives each span its values by its grade, so a group needs no shared values there.
Stands are decoded and thrown away. In the large model below, 179,794 children then lay outside their parents, where 178,731 had.

### The evidence

`test/essence` sums up regenerated traces by counts, percentiles, calls, shapes, values by row, marks, and the tenants of trees. We compared what each release's own binary regenerated with what this build does.

| Models | Result |
|---|---|
| 70 from `fit`: each of five releases on four captures and four workloads, and at a half and a fifth of three of those sizes | Counts, calls, shapes, marks and `inspect` are equal in all, and percentiles are within the stated error. Values are equal since version 3, and tenants of trees since version 4, unless flagged or mixed before |
| 25 for each release: two regions of messy, 121,573 spans, with cuts and late children | The same, with the stored query index and without. In version 4, 11 of the 6,460 trees that had one tenant no longer have, and more have gained it |
| One of version 6: a reference minute of 6 million spans | Each row's durations by bucket, its calls, shapes and 120 million values are equal |

Version 2 has its values by service. Since 2416ff7 a span gets a placeholder where its operation may not have had the value, so those differ from what 2a0b32d showed. Which span gets one goes by its duration, and against 1672ed94 that changed 5% of the counts by row and value on messy, and 26% on fleet. For version 2 we compared only the windows and totals of `inspect`.

The old models now mix fewer tenants than their own releases did. We take the cause to be that a span's values now follow its place in its tree, whatever duration it gets.

| Children without their parent's tenant | Its release | Its stored query index, read now | A new query index |
|---|---|---|---|
| Version 6, reference, of 5,695,507 | 4,419 | 338 | 0 |
| Version 6, messy, of 114,735 | 91 | 4 | 0 |
| Version 5, the same | 112 | 4 | 0 |
| Version 4, the same | 566 | 428 | 424 |

`model/legacy/testdata` keeps small models of each release. Undoing any of five parts of the conversion fails a test. At first two went unnoticed, the order of trees and the flag of a fraction. That is why there is a fixture with many like trees, and a test that compares the two readers of a group.

### The cost

[The manual](../docs/internals/old-formats.md) has the figures: the query index of an old model takes about a quarter more CPU and 45% more memory than in its own release. We did not measure a model at the full rate.
In a profile of 14.5 CPU-s, finding the traits' keys took 2.4, as every table is decoded twice, and reading the traits took 1.2. Keeping the tables would save the first, but hold all of them in memory. We left it, since it ends when the last region is upgraded.
Twenty traces from a stored model took 120 to 205 ms in both builds.

### What went wrong

- b28d206d's regeneration numbered the trees of a block with grades by their drawn durations. That was right for version 4. In versions 5 and 6 a tree's time and links go by its number, so 223 of 6,807 trees lost their one tenant, and 380 changed their time. Reading 1672ed94's code beside it showed that.
- **The new center could rebuild no delivery of an old region.** A difference names the lists of its base by their order, and b28d206d sorts them by offset. The region then sends the model again whole, so every count was right, and all five tests of upgrades passed. It showed only in the log of a test that failed for another reason. The order is now the released one, a fixture has a difference from each release, and `TestRegionsAreUpgradedOneAtATime` fails if a model is sent twice.
