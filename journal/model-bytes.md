# Where a model's bytes are, and 3 MB fewer

The figures here were measured on b28d206d.

## The problem

A reference minute took 39 to 42 MB on the link by the seed, against a target of 35, and a fleet minute 46 against 40. **Both are now about 3 MB smaller, and both still miss their targets.**
Nothing that a model holds was given up.

We fitted one region of twelve at 500,000 spans/s with profiles (seeds 33101 and 33102), kept the shards' chunks, and merged them again for each trial. These figures leave out the names and symbols
that are new in each window, which a running region adds at about 2 MB.

| MB, before | Reference | Fleet | Can it shrink? |
|---|---|---|---|
| Shared values: tenants, threads and the like | 7.85 | 6.81 | A little. The workload draws most by chance |
| Pods, and the hashes that each chunk names them by | 4.05 | 3.84 | Pods are drawn by chance for each call |
| Durations in cells | 6.44 | 10.46 | [Near their entropy](predicting-durations.md) |
| Ends of cut calls | 3.91 | 3.99 | Yes: the same bits were sent up to three times |
| Attributes | 3.44 | 5.78 | Over a third is the bands and quotas of causes |
| Stacks | 3.42 | 3.40 | Only by trimming more |
| Timed trees | 3.38 | 3.46 | Only by timing fewer |
| Other timing, of which each tree's time is half | 2.14 | 2.25 | A fragment's end was kept twice |
| Shapes and paths | 1.53 | 3.65 | |
| All, with rows and timelines | 36.7 | 44.4 | |

## What each change gave

| MB saved | Reference | Fleet |
|---|---|---|
| A shared value is first coded against those that its tree has had, and against the one that it had on the last visit to the same pod | 1.45 | 1.12 |
| A value that is new to the tree is coded among the rest, and a tree remembers 24 values, not 12. From an eighth of the slots | 0.13 | 0.07 |
| The ends of one trace share its 40 bits of hashes, a fostered fragment has its anchor's check, and a stamp is a distance from the last | 1.20 | 1.19 |
| A fragment whose top is a server takes its exact end from its stamp. By arithmetic | 0.39 | 0.39 |

In `bench` with seed 6101, fleet went from 46.5 MB to 43.9. Profiles had gained their operations in between, and a reference model was then 0.3 MB larger.

The first change owes something to the workload, whose thread follows from the trace and the pod's number, so that a tree has few distinct threads. Real traffic will gain less, though it pays little where values do not recur.

## What we did not keep

| Tried | Saved | Why not |
|---|---|---|
| No bands at the p1, p50 and p90 of a slight shared cause in a busy service (`journal/model-bytes.slight-causes.patch` of b28d206d) | 0.10 MB; 0.12 | We had expected five times that. It is not worth a weaker Attributes page |
| Chunks of 320 KiB, not 160 | 0.12 MB; 0.15 | Reading one group of a lean model would take twice as long |

## What is left

- **Symbols that come and go.** A model's names are sent as a difference from the model before, so a rare function is sent again whenever it returns. A base of several models should save most of 2 MB. Both ends of the link would have to keep it.
- **A class's spans in each band** follow from the trees' cells, as its counts of shared values do. Bands take 0.8 MB on reference and 1.5 on fleet. But the center needs them before it reads the trees.
- **Calls of one shape in a loop** could be sorted by pod, since their order is not kept anyway. We did not measure that.
- Buckets twice as wide, regenerated at their middles, would save about a bit for each bin, which is 2 MB on fleet. Children would then not always fit their parents.

## The cost of merging

The budget for merging and encoding is 400 ns a span. On fleet, in profiles of running edges, it went from about 1,220 ns to 1,050. Reading the shards' values gave 65 of that, and the trees' part of `Offer` fell from 430 to 380.

| Change | Fleet, ns a span |
|---|---|
| Each span's place in its shape is kept. Keys are then reordered as packed words, and shared values are decoded once, in their final order. A block's cells are counted from one tree of each shape, and pieces are prefetched. These were not measured apart | `Build`: 240 to 187 |
| Coding shared values against their tree's | 60 to 70 |
| A pool keeps its scratch space through one collection | Not measured. It is for a small node under a flood, which collects 15 times a minute |

What is left is flat. No function has 5% of it, and most of the time is cache misses in 4.6 million cells and in classes of a few spans each. Much of it so grows with the rows and paths, not with the spans.
The largest single piece that could go is coding the derived counts only for their checksum, at about 37 ns.
