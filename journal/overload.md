# Overload, and recovery on small machines

## The problem

Offered twice what they carry, six 1-core edges took nothing for a minute at a time, and pushed back for four minutes after the load fell.
The rule was all or nothing: refuse while a shard is 20 s behind, or a commit 45 s overdue. Lag in seconds says how old the backlog is,
not how large. It kept growing after intake had stopped, and once it fell, the senders' queues came in at once.

## Options

Only the last was built.

- **Refuse a share of requests, rising with the lag.** Senders retry, so the share that is needed depends on them, and the lag answers 20 s late.
- **A bound on the bytes of backlog.** It clocks itself, but the right bound depends on the machines and the workload.
- **A rate from the shard's own speed.** A shard that is behind is never idle, so what it read lately is its capacity. It reports that,
  corrected toward a backlog of 8 s of work. The leader needs no state, and a new one carries on.

The duplicate horizon stands still in any second with a refusal under the limit. The rule for overdue commits is gone: a shard that holds
two uncommitted windows stops reading, and its speed falls to nothing.

Four edges, each held to one core of a shared 32-vCPU AMD EPYC VM, were offered 600,000 spans/s for 140 s and then 100,000. While they
pushed back they took 230,000 a second on average, and 83,000 to 476,000 over each 10 s, least during merges.
Push-back ended 40 s after the load fell, the senders' queues included. No edge passed 1,822 MiB, and data age was 111 to 147 s.

The limit was at first lifted as soon as the shards had caught up. In a longer run they did so between two merges, a million spans a second came
in, and intake starved them again. The limit now keeps rising for up to 30 s while requests are refused. The runs before and after that took 390,000 and 340,000 a second over
the overload, and their worst windows were 161 and 183 s old; the second ran into a stall of the shared disk. The first full window is the worst, because
nothing is refused until a shard is 20 cuts behind, and until then intake outranks the merge.

## Why one death took 230 s

We could not repeat it: six emulated 1-core edges at 70,000 spans/s, with the leader killed in a merge, gave 119 and 120 s. The real
machines were slower. Our first guess was that merges were thrown away, as one was after 40 s however far it had come. That limit is now on the
time without a finished range, but the logs of the bad run show no such failure. Three other things are mended; we do not know the share of each.

- **Fencing without cause.** Those logs have every writer losing its segments about every ten seconds. That fits
  [the keeper's mistake](acknowledgements-first.md#while-a-node-dies) on a leader that is short of CPU, and each fencing has three holders verify their copies.
- **Owners that were not at the latest cut each had every range read and decompressed for them alone**, as a split range was kept for only 2 s.
  That is the state of all owners after each seal, and in each replay. A split now stays until every partition has been asked for.
- **The next window competed with the late one.** In one recovery at the limit of the cores, about a third of the background CPU went, by our estimate from a profile, to data
  that was not due for a minute. A shard now rests after a seal, until the commit or for 8 cuts.

With all three, six such edges at 120,000 spans/s lost three nodes within a minute, two of them in merges. Two came back. Nothing was
refused, and the windows concerned had data ages of 114 and 118 s.

## Many nodes

With 48 nearly idle edges on eight cores, an ordinary one took 0.10 of a core, much of it for a request to every other node at each cut.
A region of over 24 nodes now leaves out every other cut, but never one that a window's end, deadline or seal depends on. That left 0.07, in one run
each, with the longer-lived splits in both. Leaving each writer out of some cuts would scale further, but spans of one trace would then seem to arrive
further apart than they did.

On 48 separate 2-core machines, each second's CPU showed mergers idle while the slowest shard sealed for 5 s, and then most of them idle
for the largest ranges. Shards now hand over each range as they finish it, largest first. Its gain on such machines is not measured here.

## A change that did not pay

On separate machines, writes to sockets were 6% of an edge, as TLS makes one for each 16 KiB. We joined them under TLS a second time.
`bench/ackpath` gave 3.02, 3.13 and 3.14 µs a span against 3.21, 2.86 and 3.32 beside it, on loopback, so the code was again not kept.
