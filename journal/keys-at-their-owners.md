# Owners store their slots' keys

## The problem

In [the first run at full size](where-the-time-goes.md), the longest phase in a region was the one after the merge: 16 s in the median, and 31 s at worst. With all edges on one machine it had taken about 2 s, so no benchmark had shown it.

A window's span index has 327 MB, and its model 62 MB. The leader received four fifths of both from the owners, wrote them to its scratch space, read them back, wrote its own copy, and sent two more.
That is over a gigabyte through the network of one 2-core machine that also takes a fifth of the region's spans, while the other four wait.

## The options

| Option | Through the leader's network, by arithmetic | Verdict |
|---|---|---|
| As it was | 1,090 MB | |
| [Owners store all parts](stored-slots.md) | Almost none | A model is then in up to 128 files, and a fault that takes one of them takes the window. It needs new rules for recovery and for the link. It has 2,459 lines |
| **Owners store only keys** | 175 MB | Chosen. A model is still one file, and one commit with its receipt, so no rule of recovery changes. A span index could already be in several files |
| Commit first, and store the index afterwards | 1,090 MB, but later | The bytes stay on one machine. The segments would have to stay until then, and a leader's death between the two steps would need a replay of its own. Not built |
| Two copies of the index | 760 MB | It gives up the third copy. Not built |

An owner begins to store a slot's keys when it has merged them, so that overlaps with the next slot. A plan that changes them has them stored again, and the first file is deleted.
If an owner cannot store them, they go to the leader as before. So a full or failed disk needs no new rule.

## What it gives up

A large span index is now on all nodes. Any three that fail together may take some of it, where before only one triple could. The center marks the calls that it then cannot join, and counts are not affected.
A window has up to 64 more files, each with a sync on three nodes and a name in etcd.

## Measured

On five 2-core VMs at 500,000 spans/s, the leader's part after the merge took 7 and 9 s in the two windows before any trace was only counted, against a median of 16 s [before](where-the-time-goes.md). About half of that is making the model's head.
**The whole commit was no quicker in that run,** at 41 and 52 s. It had the heavier fleet workload, and the machines were 93% busy during the merge, so the owners' writes probably lengthened that. Moving work helps only where a core is free.
