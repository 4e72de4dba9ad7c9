# Merging old fingerprints by end time

## The problem

Each window has its own files of fingerprints. Late spans, or a clock that stands still, put one end time into many of them, up to 2,880 for each shard.
A span was always looked for in 40, and in the others only within a budget. So a flood of late spans could let a resend count twice ([Y30](bugs/Y30-duplicate-in-flood-of-late-spans.md)).

## Options

Only the last was built.

| Option | |
|---|---|
| Keep fingerprints for 15 minutes only, and digests of requests for two days | It ends the bug by promising less |
| The leader merges stored files, and deletes their parts | A window's files are listed in its receipt, deleted by its age, kept for data that waits, and removed when its model is withdrawn. Each of those would have to undo a merge |
| Each shard copies old fingerprints into its new file | That outlasts the shard. But recent files must fit whatever it costs, so the copies could cause push-back. And a copy of a withdrawn window's fingerprints would make its replay pass for duplicates |
| Keep the budget, and defer the spans that it cannot check | Deferred spans are judged again in every window, so a sender with a random clock could fill the region with them |
| **Each shard merges the hashes into runs on its scratch disk, with the number of each one's file** | Chosen |

## The design

Once over 32 old files of a tick are unmerged, the look-up merges that group of theirs into one run. The last two runs are joined while the earlier is at most twice the size of the later, so they stay few.
A run has the format of a stored file's blocks, with the number of the source in place of the check.

A run only says which file to ask, and the file gives the verdict. So a run cannot make a span pass for a duplicate, whatever has happened to its files since. A file that could not be read to its end stays unmerged.
A run that the disk loses, or that is half made of deleted files, is dropped. No stored format changed.

A merge may take a quarter of the room that the disk has left, or 16 MiB of memory. Without that room, every file is asked. The budget and its mark are gone.

## Figures

`BenchmarkStoppedClock` has a day of files, each with 10,000 fingerprints of one tick, and adds 200,000 new spans of that tick. Stored files are in memory, so their reads are free.
The two builds took turns on a 32-core machine with a load of about 50.

| By run | With the budget | Merged |
|---|---|---|
| Files that are checked | 40, and more within the budget | All 1,440 |
| A span, µs | 100, 78, 77 | 5.2, 4.9, 4.7 |
| The first span, s | 0.32, 0.32, 0.34 | 5.1, 5.2, 5.1 |

## Costs

- A new shard merges again what it needs, within the look-up, at about 0.35 s for each million fingerprints here. It shows progress meanwhile, so it is not replaced, but its backlog grows.
- The worst sender has a random clock, which puts every tick into every file. A new shard then merges all its old fingerprints at once, those of other senders too: see [below](#wide-files).
- The runs take 10 bytes of the shard's own disk for each merged fingerprint, so old files give way a little sooner on disks that are nearly full.
- Once the filters of blocks are full, at about 26 million fingerprints, a span costs a read of its own disk for each run.

**Wrong at first.** A look-up in a run read 16 blocks, as one in a stored file does for the sake of replays. But look-ups in a run are far apart, so they now read one.

## Wide files

At first every group was merged by itself. With a random clock that took a read for each file and group ([Y140](bugs/Y140-random-clock-merges-group-by-group.md)).

A stored run has its groups in rising order. So a group's number, followed by the top 54 bits of a hash, rises through the whole run, and the same merge can take a file in one pass. The lost bits do no harm, as a run only says which file to ask.
That is done for files with over 256 groups, or with over 64 and as many ranges of ticks as a file can list. The others are still merged by group, so that a clock that stands still does not have all other spans merged too.

The index had 2,880 files of 3,000 random ends, in memory, and was allowed 32 MiB. Each was run once, on a busy machine.

| | By group | Whole |
|---|---|---|
| Reads for the first 3,000 spans | 2,647,033 | 21,819 |
| Their time, with free reads, s | 20.1 | 8.3 |
| Heap after them, MB | 516 | 27 |
| Heap three windows later, MB | 257 | 28 |
| Reads in that window | 295 | 5,288 |

The last row is the cost of up to 32 files of a tick that stay unmerged, as they may with any sender.

**Not built.** A shard could put spans with wild ends into a group of their own, so that no other span is merged for them. That is a new format, and does nothing for ends that are random within the last day.

**What is left.** The first merge still takes about 0.35 s for each million old fingerprints of the shard, whoever sent them. And while the scratch disk is full or distrusted, every file is asked and its directory is in memory.
