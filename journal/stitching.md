# Stitching

Shards no longer remember spans or make claims; see [one way to join cut traces](one-index.md).

## The problem

Borders, seals and late spans cut trees, and 99% must be joined again. A fragment knows that it lacks a
parent. The hard part is the other side, which must say where the parent is without knowing that anyone
will ask. Saying so for every span costs more than the rest of the model.

## Methods

All four are in 83f91a9, behind `model.Stitching`; the losers went in 9ee33f5. Fragments ship a 40-bit key in each.

1. Anchor every span.
2. Anchor every client and producer, and parents that a fragment already waits for.
3. Anchor only clients and producers that have no child and no `db.*` attribute, and parents that are waited for.
4. As 3, and **claims**. The shard keeps 4 bytes of each recent span. A child that comes after its parent was
   fitted describes it: a tree of this entry, shape and duration, and this place in it. The model has forgotten
   which tree was which, so any that fits is as good as the real one.

Three regions, 15,000 spans/s each, seed 1. In the first workload whole hosts are late. In the second, one
span in 50 is late, chosen by its id.

| Method | Messy: bytes a span | Joined | Reference, 2% late: bytes a span | Joined | Cut edges misplaced |
|---|---|---|---|---|---|
| 1 | 5.78 | 100% | 5.86 | 100% | 0 |
| 2 | 3.38 | 100% | 3.48 | 39.3% | 27.8% |
| 3 | 0.35 | 100% | 0.38 | 39.3% | 27.8% |
| 4 | 0.35 | 100% | 0.41 | 99.99% | 0 |

"Joined" is strict: the whole tree must come back with its real shape. Method 4 stayed. At 500,000 spans/s
with 12 regions, links take 2.8 MB a minute.

The messy workload alone would have chosen method 3: when a whole host is late, the parent is always a
childless client, which has its anchor anyway.

## The design's method, not built

It learnt which operations call other regions from a sample, then shipped keys for those. That needs a way
back from the center to the edge, leaves the first windows unjoined, and misses rare calls, of which Zipf
traffic has many. A client with no child is nearly the same signal, and is local. Its price: calls to
uninstrumented outside services ship keys for nothing, and a parent of another kind is not joined across regions.

It was paid on real fleets, so those keys now [stay in their region](keys-on-demand.md) until they are asked for.

## What went wrong

- Claims first carried the shape and a 16-bit tag of the trace. At 250,000 spans/s one shape has thousands of
  claims, tags collided, and 94.8% joined. Adding the duration, and whether the piece has links of its own,
  gave 99.93% (aca9bc1). Small runs had shown 100%.
- One trace id reused for hours made every call read the same pieces again: 55 s for 1.3 million spans. A limit
  of 32 pieces fixed that and lost 0.09% of cut edges, in large traces with many fragments. Reading is now
  paid for by a credit that each remembered span adds to (d66056e).
- A fragment went in the middle of its parent's longest idle stretch, so several overlapped each other and their
  siblings: 46.9% against a real 44.7%. Now siblings close up to make room: 45.1% (9ee33f5).
- Keys are stored in order of key, in pages of about 1,000, rather than in order of piece. The size is about the
  same, and a query can try 150 neighbouring models without decoding them.
- A joined fragment always lay inside its parent, even if its host's clock was off by seconds. Keys now go with
  5 bits of start time, which adds 10% to the links; see [timing](timing.md).

## Left open

Under pressure, 7 in 8 keys are
dropped and those trees stay in fragments, flagged; the design would deal them in proportion.

## When a shard is lost

A test that kills every edge found 3% of the cut calls between services missing, in a window with no flag. The new shards did not know which
parents were wanted or already fitted. With several regions the calls would have been joined, as every childless caller ships its key. A
lone region saved those keys, 0.6 MB a minute. It no longer does, and the setting is gone.

For cuts within a service, storing the shard's memory with each commit would cost up to 100 MB a shard and window. Anchoring all spans of the
first grace would cost 6 bytes each, and so coarsen the window. But a trace that the old shard took has a span that began before the new
one's first window, or that is replayed as a duplicate. Only those traces get anchors throughout, and their local fragments flag their service.

A late server span was assumed to have an anchored caller, and so flagged nothing. That is wrong if the caller sends no client span. But the new shard
cannot tell that fragment from a call from another region, and flagging them all would flag every service that is called across a border during a
restart. So shards note two things for each service: that it had such a fragment, and that some call to it came from a parent that would have had no anchor. The
service is flagged if any shards noted both (1eac5b8). A service whose only such call in a model is the cut one still gets no flag.

## Keys that collided

Keys had 40 bits, chosen so that one fragment in 100,000 would meet a stranger's anchor, far inside the 1% gate. That was the wrong measure. On 8 regions
at the full rate, the check found 11 to 20 edges in each region, in six minutes, between services that never call each other. A missing call
is an error of a count, but a false one is a new arrow in the graph. With 12 regions, 2.4 million fragments a minute meet 26 million anchors:
about 57 false joins a minute at 40 bits, one in 19 hours at 56, and one in 13 days at 60. Keys now have 60, which costs 2.5 bytes for each end.
