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
