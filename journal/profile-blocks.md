# Profiles: finish each service's block at its shard, before the seal

## The problem

After [drafts](profile-drafts.md), profiles took 642 ns a span in a running edge, against a budget of 300. Three tenths of that came after the seal, where it adds to the data's age:
the shard merged, pruned and packed each service, and its owner unpacked, sorted and encoded it. That was 7.2 CPU-seconds for a reference minute.

**We reached 486 ns, and the budget is still missed.** The seal's part fell to 0.3 CPU-seconds. Records are as large as before.

## What was built

A service's profiles all reach one shard, and nearly all have come a second or two after the window's end. The grace period then has 18 s with nothing to wait for.
So the shard makes each light service's finished block in that time, and the owner passes it on. The drafts are kept, and a late profile makes the shard do that service again.

The last entry ruled this out because the shard does not know the rung. It need not: the block of rung 0 holds all that any rung keeps of a light service, but for one number
a series. An owner that needs another rung, or gets a second part of `(other)`, decodes the block. Services that are heavy at their shard still go as drafts.

Intake no longer hashes or normalizes names. A function is known by its string's place in the upload, and the shard normalizes each distinct name once.

Microseconds a profile, the best of three runs with both builds side by side on a busy machine:

| | Decompress | Read | Shard | Owner | In all | Before |
|---|---|---|---|---|---|---|
| Reference | 190 | 203 | 193 | 1 | 592 | 717 |
| Ten instances | 190 | 213 | 150 | 0 | 554 | 616 |
| Public Go | 169 | 279 | 99 | 1 | 547 | 642 |
| Public Java | 112 | 180 | 179 | 1 | 471 | 645 |
| Public native | 526 | 1,463 | 107 | 1 | 2,098 | 2,214 |

| Step | Gain on reference, µs | Cost |
|---|---|---|
| The block at the shard, with reused memory and nodes in columns | 72 | 10 kB a service during the grace period |
| Names by their place, and a loop each for functions and locations | 48; 95 for Java, whose lambdas need patterns | Records of Go profiles are 4% larger |

The first row's three changes were not timed apart. A partial table went from 2,657 to 1,628 bytes a profile. Of 12,000 real and generated profiles, most of them damaged at random,
the old and the new code refused the same 4,322, and made the same trees of the rest.

## What is left

Of a running edge's 510 ns, on a busy machine:

| | ns a span | |
|---|---|---|
| Inflating | 178 | The sender's choice. With the rest at nothing, this is 60% of the budget |
| S2 of names, both ways | 74 | |
| The rest of reading | 122 | Samples 43, locations 18, and the draft 30 |
| Merging, pruning, sorting and the tree's coder | 71 | |
| zstd of the model's names | 37 | |
| The form and the query | 27 | |

## Names that a record need not spell

Names are about three quarters of a record's 19 kB, and a fifth of the CPU. We counted how many of their bytes a writer has seen before in the same segment, which lasts 15 s and must be readable alone.

| | In the same service | In any service | Distinct names in a segment |
|---|---|---|---|
| Reference, 3 edges | 1% | 70% | 284,000 |
| Reference, 6 edges | 0% | 68% | 154,000 |
| Ten instances, 8 edges | 38% | 82% | 626,000 |

Uploads were dealt to edges at random. A dictionary for each service therefore gains nothing in the usual case. One for all services would make a record about 13 kB, by arithmetic.
But its definitions must go to every shard, where a record goes to one, so it would send more between nodes from about six edges on. Neither was built.

Nor were these:

- **Checking at intake, and reading at the shard.** A check must inflate, so that would be done twice, and 58 kB would be replicated.
- **Reusing the last window's list of names.** Functions near the threshold come and go, so nearly every list changes each minute.
- **Forwarding each upload to its service's shard,** as the kernel assumed. It is the only way that we see to under 300 ns. The shard's names would have to be durable, with their own recovery.

## What went wrong

- Sorting a pruned tree dropped its list of folded times when all were zero, and the coder then wrote a block that could not be read. Before, a second pruning had always filled that list in.
  The benchmark's models were the same to the byte, and the package's tests passed. A test of the ledger found it.
- Behind a backlog, profiles of old windows keep coming through the grace period, and every block was made twice: 7% of the stage. The shard now waits while profiles come for over a fiftieth of its services each second.
  If that never ends, all is left to the seal.

## Ten instances a service

We ran that variant at a fifth of its size, with both builds at once on six cores each, and without `check`. Both carried it. **It is 1.39 times as fast as `2a0b32d`, where the aim was twice.**

| ns a span | `2a0b32d` | Now |
|---|---|---|
| Profiles | 6,091 | 4,887 |
| Sockets, disks and the scheduler | 6,078 | 4,571 |
| All | 20,449 | 14,687 |

Finishing blocks early gains little there, since a block is made once for 60 uploads. What counts is the work for each upload, of which inflating is a third, and its record's bytes.
Twelve cores could not both send and take the full size: the load fell 98 s behind, with the edges on 4.3 cores.
