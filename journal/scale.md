# What scale found

Until these runs the system had seen six separate edges and one region. The current figures are in
[performance](../docs/performance.md#separate-machines); this page has the runs before them. All were on 2-core VMs, one run each.

## Thirty edges: acknowledgements wait behind bytes

At 4d51975, 30 edges at 50,000 spans/s each had an acknowledgement p99 of 94 to 224 ms a minute, although merging already ran on
[threads of low priority](acknowledgements-first.md). By the second, it was 33 to 40 ms except during the merge, where it reached 700.
The machines' cores were not full then. But one node sent 130 MB of partial models in 2 s, through the tunnel that also carried replication.

Loopback cannot show this. Bounding the bulk bytes in flight, and compressing the partial models, gave 61 and 87 ms in the full minutes of 48 edges at fd5c452.
That is still over 50 ms. With 11,600 spans/s on each node, p99 was 24 ms, so what is left is the burst of the merge on a busy node.
Spreading the merge over more time would trade it for data age, which has no room either.

## Eight regions: calls that never happened

At 9f87e81, eight regions at 500,000 spans/s passed on counts and percentiles. But `check` found 11 to 20 edges in each region that no one had sent, among
1.2 million calls cut by a border. The [stitch keys](stitching.md) had 40 bits. False joins grow with the square of the cut calls, so no smaller run had shown one.
An overloaded region showed the same alone, because its delayed spans cut millions of trees.

Keys now have 60 bits (92df47a), for about 1 MB more a window. The twelve-region run joined 87 million cut calls with no false edge.

## Data age is a sum of small things

Those eight regions had data ages of 99 to 120 s with no edge or link down. The seal comes at 80 s, the commit took about 10 more, and 18 to 22 passed from there to
the center's answer, of which the link needed 8.5. [Overlapping the diff, the link and the decoding](seal-to-center.md) saved 4 to 5 s in a benchmark.

With twelve regions, models a tenth larger and mostly six edges instead of seven, the median was 108 s and the worst 129. A region's age follows its slowest machine,
since every shard must seal before any range is finished: one region never passed 111 s, and another was over it in nine windows of ten.

Not tried, and what we would try next: giving slow machines fewer partitions, and sealing the ranges of a partial model as their traces go idle.

## Three edges cost more than thirty

We expected CPU per span to rise with the nodes, from pulls between all pairs and from more partial models. From 10 to 76 edges it rose by 11%.
The miss was at the other end: 3 edges took 47% more than 10. A region has 210 profiles a second and 100,000 operations to merge at any rate,
and three nodes at equal load have fewer spans to spread that over.

We could get no more than 76 edges at once, so 80 was not run.

## Many profiles: a collapse that we did not mend

At 1549d29, twelve edges were offered 500,000 spans/s and 2,100 profiles a second. They carried it at first, and then took 156,000 a second on average.
One machine had 30% of a core stolen by its host. As far as the logs show, its low-priority threads starved, a merge took 108 s, and the region pushed back.

`load` tries every node at once before it honours a retry delay, so each refused request crossed the network twelve times a second: 6.8 million attempts in five minutes.
The tunnels then took more CPU than the edges did, at the usual priority, which kept the shards starved. A sender that waits when told to might not have fed the loop.
We left `load` as it is, since it is the harder test. An edge that is behind should run its shard at the usual priority; a thread cannot raise its own, so that needs the shard to move to another.

Three edges offered 700,000 spans/s of the reference workload, with a quarter as many nodes to retry on, took 197,000 on average.

## A silent edge

After an edge was destroyed, acknowledgement p99 was 5 s for as long as the run lasted. That is `load`: it avoids a silent node for 2 s, and then sends it a full share again.
The requests that went to live edges had 242 and 269 ms in the two minutes after, with six edges carrying what seven had. A balancer with health checks would be between the two figures.
