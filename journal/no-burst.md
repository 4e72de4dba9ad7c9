# No burst

All runs are of 2-core VMs at 83,000 spans/s each, one run each. Hosts differ, and change by the minute, so differences under a half mean little.

## The problem

At 951f1e9 six edges were 50 to 60% busy on average, and 100% for the 10 to 13 s after each seal. Only then did the host withhold a fifth of a core or more,
and it pauses every thread, so [low priority](acknowledgements-first.md) did not help. A second's p99 was then 100 to 650 ms.

`perf` showed what the kernel costs an edge there: a fifth to a third of its CPU, not the half that `/proc` had suggested, which includes the tunnels.

| Of the edge's CPU | |
|---|---|
| Fresh pages. The guest gives freed pages back to the host, so a heap that grows or is scavenged pays twice | 3 to 12% |
| Reading and writing sockets | 7% |
| Direct writes, and as much again in the kernel's workers | 5 to 6% |
| Interrupts that wake another core | 4 to 5% |

## Turns

Shards and merges now take turns, three for every four cores, in order of urgency. That also replaced three rules by which a shard rested for the window before, and left the core idle when that waited for another node.

| Option | |
|---|---|
| Bind the threads of low priority to all cores but one | No lock to hold. But it knows no urgency, and does nothing under a control group's quota |
| Sleep when the process has used 80% of its cores | Needs a check inside every long loop of the model |
| Turns, with no low priority | Built. A minute's p99 was 125 to 243 ms, against 76 to 133 beside it |
| **Turns, on threads of low priority** | Machines keep a third of a core idle through a merge. A commit took 13 s, where it had taken 11, until the merge got cheaper |
| Two turns on two cores, under overload | Built. It took no more |

A shard gives its turn up while it waits for a slice or a file, and between two batches if more urgent work waits. A slot's merge cannot be interrupted.

## Spare processors

The worst seconds were then those with a collection, of 0.6 to 0.9 s of CPU. Every idle processor of Go's joins it, at the usual priority, and there were six spare.
Two made no clear difference. With one, a minute's p99 was 65 to 128 ms, against 89 to 227 on the same machines with six.

## Where it stands

Under a quota of two cores on 4-core machines, the kernel paused a node in 1 to 2% of its periods, and a minute's p99 was 36 to 56 ms. The tunnels had the other cores there.
On six 2-core machines **the 50 ms are missed**: a minute's p99 was 51 to 93 ms in the last two short runs, and 112 to 667 on six others, of which one lost a third of a core to its host. Data age was 97 to 100 s, and 100 to 106.
A quiet second's p99 is already 35 to 50 ms, as an acknowledgement waits for a beat and crosses
the tunnel four times. One busy host among six is in half of all acknowledgements' paths. We would next make less garbage in the merge, and send each copy to the two fastest peers.
