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
- The worst sender has a random clock, which puts every tick into every file. After two days of that, a new shard would in the end read and merge all its old fingerprints, with a read for each file and group: three million. That was not run.
- The runs take 10 bytes of the shard's own disk for each merged fingerprint, so old files give way a little sooner on disks that are nearly full.
- Once the filters of blocks are full, at about 26 million fingerprints, a span costs a read of its own disk for each run.

**Wrong at first.** A look-up in a run read 16 blocks, as one in a stored file does for the sake of replays. But look-ups in a run are far apart, so they now read one.
