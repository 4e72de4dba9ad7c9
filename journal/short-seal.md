# A shorter seal, and cheaper trees

## The problem

A window's data was 105 s old at the center on reference, 115 on fleet, and 120 on six 2-core machines. The aim is 100 s. Window and grace take 80, and the link 0.4 s for each MB.
That leaves about 6 s for the seal, the merge, the check, the spool and the center. We also meant to halve the CPU of everything from a slice to the model that is not a value or a stack.

**Reference only just reaches 100 s, fleet does not, and the CPU is not halved.** The owners' work on trees and names fell by a third on reference and by 45% on fleet, but the shards' only by a tenth, and a commit on small machines still takes 7 to 11 s.

## Where the seconds went

From the leader's and the center's logs. The first three columns are one run each on 12 cores that the load and the center shared, on a host that was busy; the first's window had 50 s of load. The last two are ranges over windows without a fault.

| Seconds | Reference, `951f1e9` | Fleet, early | Fleet, late | 2-core machines: reference, early | Reference, late |
|---|---|---|---|---|---|
| Until all shards have sealed | 0.6 | 1.0 | 0.6 | 0.1 to 0.2 | 0.1 to 0.4 |
| Merge and assemble | 4.6 | 8.6 | 8.0 | 8.6 to 10.7 | 6.3 to 10.1 |
| Check and spool | 1.3 | 2.1 | 0.5 | 2.3 to 3.5 | 0.8 to 1.3 |
| Link, by its bytes | 11 | 14.2 | 14.3 | | |
| The center, after the last byte | | 16 or more | 3.7 | | |

Fleet's early run already has the new reserve and coder. The [check](commit-check.md) and the center's part changed at the same time, and those gains are theirs.

**The merge is as long as its CPU over the cores that are free.** On fleet that was 30 CPU-seconds, of which values were 60%. No wait in it was worth removing once the reserve was mended.

With all changes, one run of reference on those 12 cores committed its first whole window in 6.1 s, and the center had it at an age of 98 s. The window before, whose names were all new, took 102 s. Fleet's late run took 107 s.

## What each change gained

One core, a real window of 30 million spans through three writers and three shards. `951f1e9` and the new build ran at the same time on a busy machine. Figures are ns a span from their profiles, without values and stacks.

| | Reference | | Fleet | | What changed |
|---|---|---|---|---|---|
| Read chunks | 52 | 47 | 132 | 65 | A span is one word in the log. Anchors stay bytes until they are needed |
| Build groups | 130 | 102 | 208 | 160 | Sets of bits in place of sorting; a path's hot counters in one cache line; no stack of ancestors |
| Code them | 86 | 54 | 151 | 97 | [One symbol a number](encoding.md#one-symbol-for-a-number), and [fewer numbers](predicting-durations.md) |
| Store names | 27 | 19 | 46 | 28 | No maps of strings |
| Encode, assemble, check, and the rest | 68 | 26 | 184 | 50 | [Owners write the reserve](keys-on-demand.md#a-reserve-that-is-never-sorted). The check's 30 to 60 went by its own change |
| **Owners and leader** | **363** | **248** | **721** | **400** | |
| **A shard** | **480** | **433** | **661** | **587** | Rows outlast windows; one table of ids; siblings are ranked without branches |
| Assembling, in seconds on the leader | 0.4 | 0.3 | 1.7 | 0.5 | 4.3 s in another run of the old code, which needed over 1 GB of fresh memory |

Fleet cost more than reference for three reasons: 6 million anchors for calls to outside peers, twice the rows, and 1.5 times the paths and cells. Only the first could be made cheap.

Smaller changes, none of which was timed alone in a running edge:

| Change | Why |
|---|---|
| Nearly all fingerprints are sorted 5 s before the seal, as the first of a file's two runs | It was 30 to 55 ns a span in the burst. A late span may now read two blocks |
| A shard keeps the traces of its last file, and looks there only for those | A window's first spans share a group with the last window's: 14 ns, and reads of the store |
| A catalog's texts lie in pages | They were half of an edge's 5.4 million live objects |
| A slot lets go of its names after its offer, and of no scratch memory while another can use it | `sync.Pool` made one set of scratch for each processor that asked |
| A catalog may take half of the tables' memory, not a third | Fleet filled 512 MB within two windows, and an 8 GiB machine had 256. Each new start cost the shard about 250 ns a span |
| A heap under 1 GiB doubles, and no longer gets 1 GiB of room | At 100,000 spans/s an edge peaked at 1,765 MiB and then 1,523, against the first release's 1,553. By arithmetic it collects up to twice as often there |

Memory is still over the first release's on two variants at that rate: 2.6 GiB against 1.8 on `hot`, whose traces mostly have one span, and 2.1 against 1.6 on `cardinality`.
On `hot`, each trace costs a cell of 256 bytes, a slot among the window's traces, and at its owner a piece and a member.

## Wrong guesses

- **That removing branches and passes would halve a shard.** Linking without guessable branches took the same 28 to 36 ns. What is left is 10 to 30 ns each for a dozen steps, and misses on rows, traces and cells.
- **That a benchmark's gain arrives whole.** On an idle machine with two regions, the whole stage from gathering to the merge went only from 2,150 to 2,110 ns on reference.
- **That the plan's estimates had slack.** With smaller trees, a test had an innocent caller coarsened. An offender's share of each path was rounded down, from 1.8 bytes to 1.

## Not built

| Idea | Gain, by arithmetic | Why not |
|---|---|---|
| Owners read chunks as they come | A quarter of the merge: 1.7 s on small machines, 3 s with fleet | All of a node's slots would be unpacked at once: 280 to 560 MB of fresh memory in each window, and one more collection |
| Merge at 76 s, and add stragglers as groups of their own | 2 s | It works for trees only. A few late spans touch every busy service's values |
| Another node stages the reserve | 2.5 s with fleet on small machines, where staging took 4 to 5 | It does nothing for reference, and fleet would still be far from 100 s |
| Ship trees and values before the commit, by their hashes | 3 to 5 s | The center's sums need the outlines, which come last, so its CPU would be the tail. It is the largest gain left |
| A shorter grace | A second for each | It changes a promise |
