# Profiles: look at each name once

## The problem

At 8d773cc6, three edges at 500,000 spans a second spent 955 ns a span on profiles, for a budget of 300 and a kernel of 230. Their CPU profile showed work that was done twice, or for each name by itself:

| | ns a span |
|---|---|
| Searching names for credentials at intake, one by one | 150 |
| The same again at the shard, with the patterns of generated names | 52 |
| Unpacking each record at the shard only for its fingerprint | 64 |

We aimed to save 350 ns. **The stage fell by 31 to 35%, which is 295 to 335 ns of that figure, so the aim is just missed.** The budget is missed by far.

## What was built

- **One search for all names** (`redact.Texts`). A name of 50 bytes is too short for the sieve that long attributes get. The first reading now only copies its texts together, 8 kB at a time, and sifts those.
  The few that pass get the exact search. Only a profile that has a credential is read again, to blank it.
- **A draft says what was done to its names,** so the shard does not search a new record again, and does nothing to the names of a draft that it has merged itself.
- **A record states its content's sum,** which intake takes from the tree that it has just built.
- **A request's digest covers fingerprints, not bodies.** So an overloaded edge makes no draft of the stacks that it drops. The released digests are worked out only for profiles that ended over a minute ago.
- **Namesakes are found by a count,** in place of a map with a slice for every name.

For 420 generated profiles, the 12 public ones and one with credentials, the released bodies, the fingerprints, the partial tables and the blocks of five rungs are the same to the byte. A record is 10 bytes larger.

## Figures

The machine was shared, and one build varied by 40% between runs. So both builds always ran at once. Microseconds a profile in `BenchmarkProfile`, the least of several such runs:

| | Before | After | |
|---|---|---|---|
| Reference | 1,081 | 739 | 0.68 |
| Ten instances | 903 | 642 | 0.71 |
| Public Go | 921 | 809 | 0.88 |
| Public Java | 847 | 635 | 0.75 |
| Public native | 5,201 | 5,295 | no change; its time is in its 28,565 samples |

| Change | Gain on reference, µs | How it was told |
|---|---|---|
| One search at intake | about 180 | From 215 to about 30 in the benchmark's CPU profile |
| No second search at the shard | 98 | The seal's step, 373 to 274 |
| The content's sum at intake | about 50 | The fingerprint's step, 101 to 1, less about 50 at intake |
| Namesakes | 29 | The seal's step, 273 to 244 |

The first three were built together, and were not timed in builds of their own. A whole request to `/ingest`, in three pairs of runs:

| µs | Before | After |
|---|---|---|
| A profile that has just ended | 1,153, 998, 932 | 581, 725, 620 |
| One from over a minute ago | 1,180, 1,059, 1,003 | 632, 772, 635 |
| Only totals, as in a flood | 856, 677, 862 | 404, 487, 522 |

In a fifth of a region, with one pair of runs each, the stage went from 712 to 493 ns a span on fleet, where `check` passed for both.
On reference its CPU time in the measured minute went from 3.65 to 2.36 s, or 608 to 393 ns. The machine ran out of memory just after that minute, so that run failed its check.

## What lost

**Going on from the last sample's stack.** From 27% to 76% of a profile's frames are those that its previous sample starts with. Skipping them gained nothing on reference, lost 4% of reading on Go, and gained 6% on Java and native code.
We think that a loop for each location, whose length no CPU can guess, costs what the skipped frames save. [The patch](profile-names.common-root.patch) has it.

These were weighed, and not built:

- **A list of what a plain name cannot hold,** in place of the sieve. It would repeat the scanner's rules, and leak when one is added.
- **A table of names known to be clean.** A region has millions, so it would take tens of megabytes.
- **Shared prefixes in place of S2.** The names of scripts end in their files, and share little at their starts. We reckoned on records half as large again, on three disks.

## What stands in the way

Of the 739 µs, by the benchmark's CPU profile:

| | µs | |
|---|---|---|
| S2 of the names, both ways | 130 | The library's assembly. Without it a record would be over twice as large |
| Functions: reading, searching and numbering | 100 | About 110 ns for each, in a dozen small steps |
| Inflating | 95 | The sender's choice |
| zstd and the coding of the model's names | 85 | Its faster level makes blocks 20% larger |
| Merging at the shard | 80 | |
| Pruning, sorting and the tree's coder | 70 | |
| Samples | 65 | |
| The content's sum, the draft, locations and the rest | 115 | |

A profile of only totals still needs its names and its tree, since its fingerprint must be the one that 0ab53f81 gave it, and the same as outside a flood.
