# Recovery by replay, with no carried traces

## The problem

At a seal a shard holds traces that belong to the next window: with the defaults, up to 20 s of data. If it dies
afterwards, someone must count exactly those spans. The starting design stores them, as a third replicated file
beside the model and the fingerprints.

## Options

These were compared by arithmetic, at 100,000 spans/s a node and 70 bytes a record. Only the second was built.

| | Written at each seal, 3 copies | Segments kept for | Formats |
|---|---|---|---|
| Store the carried traces | 420 MB, on the path that sets data age | 60 s and the commit | one more, with its own dictionaries |
| Replay the cuts since the window's end | nothing | 80 s and the commit | none |

Disk use is the same: the 20 s lie either in the carried file or in the segments.

## Why replay works

The fingerprints committed with a model are exactly the spans in it. A new owner reads every cut since the last
committed window's end. The duplicate index removes what that model took, and what is left is what was carried.
So the seal rule need not be reproducible, and needs only one invariant: a seal takes everything that arrived before
its window's end.

That freedom paid for more than expected, because reading anything twice is harmless:

- A writer that fails over appends its unanswered frames again.
- A shard short of memory fits traces early, with no effect on recovery.
- A range that could not be read is cut again whole, though some shards did count it.

The price is that fingerprints are no longer only a guard against resends. If a file is lost with all its copies, a
replay can count spans twice, so those windows are marked.

## Moving partitions

The first plan for rebalancing wrote a hand-over into the seal's cut, so that an old owner would stop fitting a
partition at the right moment. It was needed because one fitter served all of a node's partitions, and a partition
cannot be taken out of a fitter again.

Immutable *tenures* replaced it before it was built. A tenure is a set of partitions with its own fitter and cursor. A
death adds tenures and disturbs none. A rebalance replaces tenures inside a commit, and the new ones replay about
25 s. Death, joining, draining and using more cores are then one mechanism, and a partial model can only ever follow
the committed one of the same computation.
