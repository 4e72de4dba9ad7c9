# Keys on demand

The reserve is now a span index that is searched by trace; see [one way to join cut traces](one-index.md).

## The problem

Every childless client span shipped a key, in case its callee was in another region. The reference workload has almost no other childless clients, so that looked cheap.
In the fleet workload a fifth of all spans call outside peers. At 10,000 spans/s keys were 1.2 MB of a model whose trees took 0.46 MB, and 97% of them joined nothing.
At the full rate there are 6 million a minute, about 55 MB.

## Options

We built the first. The figures of the others are worked out from its measured counts, for a full-rate fleet minute with 190,000 crossings in each of 12 regions.

| | Up, for keys | In a first window | Down | A rare crossing | Mechanisms |
|---|---|---|---|---|---|
| Before: ship all | 55 MB | 55 MB | none | joined | none |
| 1. Keep all, and the center asks with the fragments' keys | 1.7 MB | 1.7 MB | 7.3 MB | joined | keep and ask |
| 2. Ship by default, stop for rows that never join, probe 1 in 16, keep the rest | 5 MB, which grows with outside calls | 55 MB | less, but true orphans are still asked for | joined | keep and ask, and learn, report and forget rows |
| 3. As 1, but answers ride in the region's next model | 1.7 MB | 1.7 MB | 7.3 MB | joined a window later | keep and ask |

The second needs all of the first for rare crossings, and misses the budget in a first window. It would save a round trip for the usual crossings, and some of the idle direction.
The third gets durability and order for nothing, but every trace across a border would be a minute late. So it is the first, with no learning at all.

## What we built

The owner's anchors carry a bit that says nobody waits for them. Assembling takes those out into a reserve, which the commit stores with the model.
The shipper polls for a round, fetches the asks that it lacks, and replies. An ask never changes, so the shipper keeps it for the reserves that come later.

The center holds the cursor, and adds only anchors that it lacks, so any step can be repeated. Each answer has a number, and the keeper's cursor over those
moves with the calls that it adds. A model's bytes, and so its trace ids, are untouched.

We first wanted the keeper to join a pair of models only once it was answered. But its cursors are one time for each region, and a region that was cut off would then have stopped all others' joins.

## What it gains

Fleet, 10,000 spans/s, 200 services, two regions (`tracefold fidelity`), for one region's minute:

| | Before | After |
|---|---|---|
| Links in the model | 1.2 MB | 52 kB |
| Answered, and its own ask | | 34 kB, 13 kB |
| The model on the link | 3.5 MB | 2.3 MB |
| Cut trees joined; edges across cuts misplaced | 100%; 0 | 100%; 0 |

At the full rate a lone fleet region's links are under 1% of its model. **The model is still 37 MB in the first window and 34 MB in the second**, over the goal of 30:
as a file, profiles are 20 MB, trees 17 and attributes 11.

## What it costs

Times are from a busy machine.

| | |
|---|---|
| Delay from the last region's delivery to complete edges, on a local cluster with 10 s windows | 1.0 to 1.5 s, from 0.3 to 1.2. Five windows each. Not measured at the full rate, where the rows below add about 5 s, and 7.3 MB of asks 3 s or more |
| Making the reserve of 6 million keys | 0.4 s. The old sort alone took 1.3 s |
| The edge's disk | 86 MB a minute, three copies, for 17 minutes |
| Searching a reserve | 8 ms for each ask of 190,000 keys, and 0.1 s to read the anchors if hits are everywhere. With 12 regions that is about 180 pairs a minute, or 60 ns a span |
| The shipper's memory | Up to 96 MB of asks, and as much of reserves' prefixes. Three full fleet reserves fill the latter, and the others are read again in each round |
| The center, for an answer that brings a model to 260,000 anchors | 3.3 CPU-s, and 12 MB. Decks add 0.5 MB to its sums |
| The keeper | It meets each pair of models again after an answer. Not measured with 12 full regions |

The reference workload gains nothing, as nearly all its keys are wanted. It pays the center's 3.3 CPU-s once or twice a model.

Before, a link could be cut for any time and its calls were joined afterwards. Now the other regions must keep their reserves that long. When they cannot, the edges say so.
A center that loses its etcd can likewise join only the last 17 minutes again.

## What went wrong

- A claim said that its parent's piece had links, and was matched only by those. With anchors withheld, it may have none at the center. Such a claim now takes any free piece that fits.
- Each answer rewrites a model's files, so a round for each region's delivery would have cost 12 times over. Rounds now wait for the regions that are about to deliver.
- Searching took 24 ms an ask, mostly cache misses and the entropy coder. Guessing the place from the key gained nothing by itself. Plain bytes (8% larger) gave 19 ms, and taking all asks through one slice of the reserve at a time gave 8.

## A reserve that is never sorted

The figure above for making a reserve was of the sort alone. In a whole window the leader also read 6 million anchors out of the slots' bodies into a growing list, and assembling took 1.7 to 4.3 s. The reserve was then staged after the model.

Owners now write their anchors as finished pages, in order of piece, and the leader only joins them and stages the file beside the model.

| Fleet | Sorted by key | In order of piece |
|---|---|---|
| The file | 85 MB | 60 |
| Bodies sent to the leader | 131 MB | 108 |
| Assembling | 1.7 s | 0.5 |
| Searching it for one ask; for twelve | 8 ms; about 100 | 57; 214, on a busy machine |

So a region that is alone gains all of it, and one of twelve gives some back, off the seal. A search sifts the keys through a bit set of the asks, and the asks through one of the keys that passed. Sorting those keys instead took 63 and 276 ms.

## Ends in order of piece

In one region of twelve, a tenth of the traces are fragments, and over half of those are fostered by an anchor of the same model. Both ends had the key, and each a piece of 21 bits.
Ends are now in order of piece, which makes that nearly free, and a fostered fragment follows its anchor without a key. The links of a real window at 20,000 spans/s went from 115 to 70 kB, which is about 1.1 MB at the full rate.

## Broken traces

We hoped that this would also stop push-back from inflating models. It helps by a third. A reference minute of 20,000 spans/s, with 56% of each service's seconds dropped:

| | Whole traces | Broken, before | Broken, after |
|---|---|---|---|
| Spans | 1.21 million | 0.54 million | 0.54 million |
| Links | 8 B | 2.43 MB | 1.51 MB |
| The model's file | 1.23 MB | 3.27 MB | 2.35 MB |

So broken traces are the cause. What is left is 97,000 fragments, whose parents may yet come, and 82,000 anchors that foster them. Those repeat the fragments' keys, and
coding each with its fragment would save about 0.45 MB. We did not build that.
