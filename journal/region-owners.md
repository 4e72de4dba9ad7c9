# An owner for each region

The figures are b28d206d's.

## The problem

One center node held the role `ledger`, and did the joins, roll-ups and expiry of all regions. With 12 full regions the joins alone took 96 CPU-s of each minute on that node, or 45 s on 4 cores.
Applying was already dealt out to the nodes, and every step already changed only one region's keys.

## Options

| | Why not, or why |
|---|---|
| One role, whose holder hands steps to other nodes | It needs a protocol of its own, and the holder is still one point of delay |
| A role for each region, taken by whichever node is first | The node that starts first takes them all |
| No roles: each node works on the regions that are dealt to it | Two nodes that see different members would both work on a region. Compare-and-swap keeps that safe today, but a compaction that deletes files needs a fence |
| **A role for each region, which its home takes at once and others after 3 s** | Built |

## What we built

A region's home is the node that it is told to deliver to, so its newest files are mostly on the owner's own disk.
A node that stands in gives the region back as soon as the home changes or restarts. If the home is live but had given way after 30 s of failures, it is tried again after 10 minutes.
Handing back at once would leave the region with a faulty node for most of the time.

A node with all 12 regions must not run 36 large steps at once. Steps therefore take turns, of which a node has three to six. A turn ends after 10 s even if its step has not, so a step that hangs is no lock.
