# Reading senders on a beat

## The problem

After [the first work on carrying](carrying.md), sockets, disks and the scheduler took 1,338 ns of an edge's CPU a span, the collector and etcd 319, and 401 were in no profile.
The aim was 900 for the three. **They take 1,575** (`c9bf66d`, an idle machine, the reference workload). Small and uncompressed requests gained far more than that workload did.

`perf` counted the thread switches of three edges at 500,000 spans/s. Each costs about 50 µs on these virtual machines, so a thousand a second are 100 ns a span.

| Switches a second | Before | With the beat and the slow monitor |
|---|---|---|
| The runtime's monitor | 2,170 | 365 |
| Threads that look for work, sleep or poll | 3,000 | 2,650 |
| Waits for the disk: four for each sync | 1,330 | 1,840 |
| The rest, mostly preemptions on a busy machine | 2,070 | 760 |

The first run was on busy cores, and fell behind with its commits; the second had the extra commits that are described below.

## How the rest was measured

Three edges on 12 cores of a 32-vCPU AMD EPYC VM whose other cores were busy, over 8 to 10 s without a seal, less the time of page faults. `perf` split the samples by their stacks.
*Carrying* is all but inflating, the walk and the model. One build's runs differ by up to a quarter, and each figure is one run, so only large differences count.

| Carrying, ns a span | Before | After |
|---|---|---|
| Reference | 2,615 | 1,757 |
| Small batches | 4,069 | 2,274 |
| Direct, without TLS, at 200,000 spans/s | 7,821 | 4,628 |

## What each change gained

| Change | Gain, ns a span | Cost |
|---|---|---|
| Senders are read on a beat, and requests are coroutines | About 170 on reference, against the cost of inflating and the walk in the same runs; most of the gain on small batches | 690 lines, and 260 for HTTP; 1 ms of latency; Linux only |
| The monitor looks every 10 ms | 120 in its own samples, and about as much that no sample showed | 100 wake-ups a second on an idle edge; a line in the log |
| Calls of up to 1 MiB come whole, and one commit a beat | 1,030 without compression, where syncs fell from 692 to 417 a second | A call is charged its window until it is read |
| No timer or context for a call that has come whole | 150 in the profile of small batches | The 30 s limit is now on arriving only. The writer has its own |
| A stored file's copy is written as it arrives | Its reading took 26 to 80; not timed afterwards | None; 80 MB less memory for each file on its way |
| The local copy without a pipe; a roomy disk is asked four times a second | About 35 and 20 in the profile | |

### Coroutines

Reading on a beat is not enough, as Go wakes another thread whenever one goroutine readies another. We considered three ways to stay on one thread.

- **Callbacks**, as in the roofline's kernel. Intake, TLS and the parsers of both protocols would have had to be turned inside out.
- **Goroutines that pass a baton.** Each hand-off still wakes a thread, which then sleeps a millisecond to steal the work.
- **`iter.Pull`**, which we chose. It switches stacks without the scheduler, so the code stays straight, and only three waits had to learn to park: a socket, a call's bytes and a commit.

Any other wait blocks the thread's other tasks. So a run gets a second goroutine after 6 ms and four after 9, and after 12 ms each task gets its own. Overload and stalls thus fall back to what we had before.

Go's poller wakes for every packet, whether or not anyone reads. So the sockets are duplicated into an epoll set of our own.

### What the first version cost in latency

It read once a beat, so a commit waited for all the decoding of 15 ms. The median acknowledgement went from 14 to 19 ms on one machine, and from 21 to 31 ms on separate 2-core ones.
A request that came in pieces, or was over HTTP/2's 64 KiB, missed the commit and got one of its own: 450 to 690 syncs a second, against 400.

Now senders are also read 5 ms before the beat, and late pieces join the next beat's run. The median is 14.5 ms, with 412 syncs. We estimate the extra reading at 60 ns.

An SDK's default request is uncompressed and larger than 64 KiB, so it needed a round trip for its window. A connection's window now grows to its largest call.
grpc-go's first probe of the bandwidth is never answered, which ends its pings. A connection with few requests had one for each answer.

### HTTP

net/http's server cannot run its connections as coroutines, so `intake/http1` takes its place on an edge, and keeps its parser. Replacing a library had to save 5% of the whole edge.
These runs alternated, and count the whole edge but for the seal:

| ns a span | net/http | `http1` |
|---|---|---|
| Reference over HTTP | 5,020, 4,686 | 4,413, 3,955 |
| Small batches over HTTP, at 300,000 spans/s | 10,499, 8,845 | 7,378 |

It is fuzzed against net/http, and was tried with curl and with Python's and Node's clients. It does not notice a sender that hangs up after its request, so that request is stored.
The wider gRPC windows were tried with grpc-go and grpc-js, and not with Python's or Java's.

### The monitor

With a timer slack of 1 ms it still woke 700 times a second in each process. It backs off to 10 ms only after 50 quiet rounds, and starts afresh whenever the process has been idle.
A larger slack for that one thread needs `CAP_SYS_NICE`. But it never sleeps while the scheduler is traced, so we ask for a trace every 24 days.
This leans on the runtime's code, not on a promise. If a release changes it, an edge only gets slower.

A goroutine that waits for the disk now keeps its processor for up to 20 ms. With only four processors, a usual second's p99 was 41 and 35 ms, against 35 and 29 with the quick monitor.
`GODEBUG=schedtrace=0` brings that back. We have not compared the two on separate small machines.

### A beat of 15 to 25 ms

This came later, in b28d206d, whose `journal/group-commit-period.md` has all the runs. The period grows by 50 µs on each beat that gathers requests until its end, and shrinks by 5 ms on each that is answered late.
In three pairs of runs, sockets, disks and the scheduler took 1,267 to 1,329 ns with a fixed beat, and 1,064 to 1,161 with this one. The p99 was 29 to 37 ms, and 33 to 37.
For some releases [nothing reported the late answers](bugs/D1510-the-beat-ignores-late-answers.md).

## What gained nothing

| Idea | Result |
|---|---|
| A beat of 22 ms | 1,652 ns against 1,624, and 6 ms more latency. A commit's fixed cost is smaller than we had thought |
| Four processors; two cores for each edge | 1,841 and 1,617; 1,738 and 1,530; against 1,756 and 1,765. Within the noise. With four processors, both runs had a p99 of 380 ms, which two later ones did not repeat |
| `fallocate`, with or without the size; `fdatasync`; `O_DSYNC` | 363 to 377 µs for a synced write of 120 KiB, against 380, and as many waits. Recycled files took 285, and are [still ruled out](carrying.md#the-disk) |
| Raw system calls on senders' sockets | Not needed once the monitor stays awake, and the race detector does not understand them |

## Why 900 is out of reach of this design

What is left is flat. On reference: synced writes 240, the scheduler 325, senders' sockets 160 and their protocols 280, sockets between nodes 150, TLS 180, segments' copies and checksums 180, the ring and the sample 95, etcd 75.
We had believed that the cost goes by wake-ups and hardly by bytes. Half of what remains is bytes: each of a frame's is copied, summed or encrypted about 20 times on its way to three disks, mostly by a core that has not seen it yet.

## Not done

- **One log for all copies on a node** would halve the syncs, for under 100 ns and a new format.
- **Deleting segments gently.** With `discard`, deleting 800 MB at once made eight synced writes take 10 to 40 ms. Truncating 8 MB at a time kept them under 13 ms, for seven times as long.
- **The collector** takes 200 ns. It costs by the pointers that are live and by the garbage, of which carrying made a seventh.
- **Sockets and watches in large regions** still [grow with the square of the nodes](carrying.md#not-done). Compressing the cuts would lower only the factor.
