# Shared values: once, with the tree

The figures down to "What it costs elsewhere" are those of b28d206d, where this was first built.

## The problem

[Traits](traits.md) made a trace's spans agree on their tenant and pod, at a high price. Each such value was counted for every span, hashed into its tree again, and matched at the center.
For that match every span also kept its duration to 9% (its *grade*) and its place against its parent (its *stand*). A reference model was 58.7 MB on the link.

## The design

1. A tree keeps where each shared value changes, now with its key. A regenerated span reads the value from its tree, so nothing is matched.
2. The counts that follow from the trees go in a block of their own. If no tree loses anything, the model has only that block's checksum, and the center codes it again from the trees.
3. Grades and stands go. For the spans of a cause, the center chooses a band of duration, an *aim*, so that the cause's quotas are met.
4. The guide's groups come last, and a stored model can do without them.

## What each change gave

One reference minute of 30 million spans, seed 5101, fitted in one process with no profiles or keys. CPU times are single runs on a very busy machine.

| | Before | After |
|---|---|---|
| Grades and stands | 11.7 MB | 0 |
| Hashes and lists of keys (a resource now takes 20 bits) | 1.0 | 0.5 |
| The trees' values | 11.2 | 10.8 |
| Attributes, from deriving counts | 6.9 | 4.0 |
| The file, in which consumers' own waits added 0.3 meanwhile | 45.2 | 30.1 |
| The guide | 158.5 | 103.5 |
| Decoding the model and making its guide | 45 CPU-s | 27 |
| Merging all slots | 40 CPU-s | 29 |
| Spans with their parent's tenant, and pod (3 million spans, 7% of them timed) | 99.87%, 99.88% | 100%, 100% |

In a running edge at 500,000 spans/s, finding the changes now takes 50 ns a span, coding them 49, and learning the keys 34. A measurement of 732badbd had 630 for traits in all.

**Wrong guesses.** We expected a few MB for the trees' values, from the tenant alone. But the workload draws a pod and a thread for every visit to a service, and no coder can shrink chance: pods take 3.4 MB, and by arithmetic threads about 5.
Coding a plan against its tenant, and the like, was to save 1.1 MB, and the column fell by only 0.4.
The edge was also to stop counting shared values. It cannot: it must see them beside each span's duration to find a slow tenant, and beside the span's own values to keep their combinations.

## What stays of the arrangement

The gate on pairs of values needs a tenant to be counted together with a span's own values, where their combinations are few. Some spans also lack a key that their trace has, and [brief values](bugs/N10-brief-values-smeared.md) need a card of their period.
Those factors still get a card for each span in the guide. So do models of version 4 that the center has not applied yet, whose traits are converted as they are read.

## A cause's latency

| Option | Result |
|---|---|
| Blocks of their own for a cause's trees, or grades for them alone | Not built. Causes are found by the owner of the service's slot, while other owners already encode the trees. That would take a second round, with all trees held in memory |
| No aims | Not judged on causes. Nothing would then keep a p99, which rests on two or three spans of a small cause |
| Aims, chosen at the center from the quotas that the model has anyway | Built. They cost no bytes on the link |

The first trial had 361 causes of 200 spans or more that are tenants, pods or zones. With grades, none missed a percentile by over 10%.

| Aims for every cause | Missed p1 | p50 | p90 | p99 |
|---|---|---|---|---|
| Missing one costs the search 4 tolls | 56 | 6 | 32 | 41 |
| 40 tolls | 16 | 2 | 4 | 12 |
| 4, but 1,000 to cross the cause's p99 | 42 | 10 | 21 | 7 |
| The center tries other orders until the tail's quotas are met | 51 | 8 | 25 | 4 |
| No trade may cross it, and arranged cards follow their cells' bands | 47 | 7 | 18 | 1 |

**Aims for every cause broke the timing gates.** They are chosen class by class, so a child can be aimed at a slow band and its parent at a quick one. On fleet (seed 77002, 150,000 spans/s):

| | Outside the parent, points (gate 1) | After the root (gate 5) | Critical path |
|---|---|---|---|
| No aims | 0.34 | 2.0 | 0.009 |
| Only the side of the p99 | 0.44 | 2.8 | 0.012 |
| That, and bands for leaves | 0.69 | 3.8 | 0.015 |
| All aims, at 0, 1 and 4 tolls | 0.43, 0.54, 1.27 | 3.3, 4.2, 4.5 | 0.013, 0.014, 0.023 |

So only a clear cause now keeps its aims below the tail: one that is half an octave slower, or the strongest of its key.
A planted slow tenant also ranked fifth in one run, with a score of 26 for the real 30. A span that is moved to a band gets its nearest duration, so the strongest cause of a key now has bands of half an octave.

## What it costs elsewhere

- At first one large run of messy missed a timing gate, and the aims were rebuilt: [H25](bugs/H25-aims-miss-a-timing-gate.md).
- In a window of over two million spans, the lower percentiles of a shared cause are approximate in regenerated traces. With grades they were within 9%.
- Coarsening any service's trees brings back the derived counts of all services, about 3 MB.
- Reading the attributes of a model that has no guide now makes one first.
- If a bug made the trees disagree with the counts, the checksum would fail, and that service's attributes would be unknown for the window. No test has shown that.

## Rebuilding the fixes of traits

While b28d206d waited, traits gained fixes that it lacked, and it failed 5 of 12 of their tests. Each was either rebuilt or made needless.

| Fix of traits | Now |
|---|---|
| An untested key is kept at possible cuts ([F34](bugs/F34-lone-spans-lose-their-tenant.md)) | Rebuilt in `shared/guesses.go`, with larger allowances and a mark at the center ([F34+](bugs/F34+-many-lone-spans.md)). b28d206d instead took the keys of lone spans for shared, which left out lone roots and the calls of larger trees. That rule is gone |
| A lone late span keeps all its values, so that a statement stays under its endpoint | Rebuilt, as guesses |
| Pieces of a trace that come apart are compared | Rebuilt. The learner now compares hashes and not a catalog's numbers, so a value that one writer named and another spelled or left opaque is the same |
| A tenant of which intake kept only a digest | Rebuilt, for keys whose values recur |
| Guesses take neither bytes nor places from known values | Guesses end a piece's log, so the owner can leave them out as extras. They get at most 32 of a chunk's 64 keys, and half of a shard's room for shared values |
| A key that changes over is kept with its trees ([N10](bugs/N10-brief-values-smeared.md)) | Needless. Periods do that from all spans, with no allowance |
| Values follow their caller in a thin window, and pairs across spans are marked | Unchanged |

Two things did not carry over as we first expected.

- The center ignores a column for which trees have under an eighth of a class's values, since arranging it costs a byte for each span. That would discard the guesses of a row with one call in twenty across a border. So a table now says which of its keys are doubtful, and any guess of those counts.
- Traits guessed any key that had had two values anywhere. A route or a statement then took guesses though its row decides it. A key must now vary within a row, and its values must recur.

The port also ended two bugs of b28d206d: [H26](bugs/H26-tenants-mix-in-an-incident.md) and [F37](bugs/F37-two-messy-seeds.md).

| Test of traits | Now |
|---|---|
| `values/traits_test.go`, all three | The same tests, in `values/inherited_test.go` |
| `TestTraitsTakeOnlyTheRoomThatIsLeft` | `TestSharedValuesTakeOnlyTheRoomThatIsLeft` |
| `TestATraceThatLostItsTraitsIsFlagged` | `TestATraceThatLostItsSharedValuesIsFlagged`. Its large service has 30 more keys, since a pod now takes too few bytes to fill a shard's room |
| `TestANodeThatIsShortOfMemoryFlagsTheTraitsThatItLeavesOut` | `TestANodeThatIsShortOfMemoryFlagsTheSharedValuesThatItLeavesOut` |

## Results of the port

These are single runs of `tracefold fidelity` on a very busy machine.

| MB on the link at 500,000 spans/s, with profiles | First window | Second |
|---|---|---|
| Reference, seed 70101, one region | 38 | 33 |
| Reference, seed 70103, two regions | 40, and 3 of answers | not run |
| Fleet, seed 70102, one region | 42 | 37 |
| That with b28d206d | 40 | 36 |

Reference, fleet, incident and messy ran on seeds 70211 to 70213, in two regions at 70,000 spans/s with 400 services. All 12 runs and the four captures met every gate on values.
At most 116 of 8 million children had another tenant than their parent, and none another pod.

**A false mark.** The first mark for a missing guess was set on 5,384 spans of one messy run. It took a placeholder for a value, and kept a key doubtful after it had been found shared. That run now has none.

## Aims can still cost a timing gate

Two of those 12 runs missed the gate of 5 points on slow spans that end after the root ([H6](bugs/H6-timing-gates.md)). Both had seed 70211: incident with 6.08, and reference with 5.74, which we did not trace.
On that incident run b28d206d also has 6.08, and release 1672ed94, with its grades, 2.94.

Its slow calls lie under a consumer, so the top's duration says nothing of them, and slow and quick trees share a block and are not timed. The center meets each class's p99s with whichever trees it likes.
A server's class and its calls' class so pin their slow durations to different trees, and no search can then fit them. Twenty of the operation's calls were half as long again as their parents, against 4 with no aims.

| Tried | Result |
|---|---|
| Aims only at the edges of a p99 | Still 20 |
| The search swaps all children of two spans whose own draws are pinned | 20 |
| It swaps whole subtrees, but for their pinned draws | 20, and no better with 20 times the work |
| A tree that one class has moved to a far slower band comes first in the service's later classes | 20 |
| A piece ranks for timing by its longest span, not its top ([patch](shared-values.longest-span.patch)) | The run passes with 4.41. But another, at 250,000 spans/s, went from 1.71 to 2.65, and in a larger region such trees would again be dealt. Not kept |

Next we would keep grades for the small blocks whose cells have a far outlier, since the model lacks only which tree had it.

## An independent test with random workloads

A model generated workloads with up to 70 keys. Each key had its own type, number of values, scope, share of spans and rate of change. It compared what was sent with what regenerated, row by row:
about 370 workloads through `fit` and `regenerate` of both builds, and about 90 on real processes with small links, spools and memory, late spans, dropped keys and upgrades.

It found [D170](bugs/D170-export-ends-at-a-cut.md), [W320](bugs/W320-kept-tenants-among-trimmed-ones.md) and [W321](bugs/W321-old-resource-of-one-pair.md). It also caught our first fix of W320, which gave a placeholder to spans that lacked the key, though all tests of the package passed.

Two kinds of disagreement within a trace are in both builds, and have no flag. One run each:

| Children with another value than their parent | 1672ed94 | Now |
|---|---|---|
| Their zone, where a short link trimmed their pods, of 10,807 | 2,057 | 1,153 |
| A key with 150 values that goes with the trace, in services with up to 70 keys, of 6,647 | 272 | 376 |
