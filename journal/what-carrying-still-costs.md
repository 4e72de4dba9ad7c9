# What carrying still costs

## Floods

Offered four times its capacity by senders that retry, a region on small VMs took 0.4 to 1.3 times ([D14+](bugs/D14+-overload-lowers-throughput.md)). No flooded edge had been profiled there.

**On one machine it did not collapse.** One edge on one core took 250,000 to 350,000 spans/s, and so did three edges that shared a core at first. A byte over loopback costs under 1 ns, and on those VMs about 8.
So we built an edge that spins for 8 ns on each byte from a sender, and for 32 on each byte of a segment, which stands for both ends of two copies. It has a capacity of about 130,000 spans/s with 550 services, which we estimated from its costs and did not search for.
`bench flood --times 4 --senders retry` then showed the collapse, and the edge's profile and counters showed two causes.

- [The load did not offer its spans](bugs/K1511-refused-profiles-hold-up-the-loads-spans.md). Refused profiles had all its places for requests in flight.
- [The bodies of refused profiles](bugs/D1512-refused-http-bodies-take-the-cores.md) took 30 to 33% of the core.

Each row is one run of 210 s with the same seed, on a busy 32-vCPU AMD EPYC VM. The counters were read every 15 s, and the runs were stopped without `check`. The target is 195,000 spans and 83 profiles a second.

| | Thousands of spans a second: first minute, second, and the last 45 s | Profiles a second at the end | MB a second received at the end | Oldest data at its commit |
|---|---|---|---|---|
| Before | 103, 113, 118 | 182 | 48 | 134 s |
| The load has places for each signal | 158, 87, 148 | 58 | 52 | 143 s |
| **And refused bodies get a longer pause** | 112, 156, **205** | 79 | 40 | 131 s |

**So a long flood now reaches the target in spans, and its first two minutes do not.** In the first 15 s the edge takes all that comes, whole, and its shard gets no time.
It then has two windows of whole traces to fit and merge, which we reckon at 23 s of the core, and the longer pause begins only after about 25 s. Its lag passes 35 s, so the limit is cut to about 80,000 for 45 s.

| Considered | Why not |
|---|---|
| Give profiles half of the limit while spans are slim, so that the dear refusals stop | By arithmetic, senders that give up would get 1.3 times the capacity in spans, where they now get 1.6 |
| Hold refusals for longer, by their bytes | They were already held for the 4 s that a Collector allows |
| The longer pause for any push-back, as [the first patch](longer-pauses.patch) had it | Only a flooded region is short of CPU. After a full spool or an outage it would only delay the recovery |

A profile with only totals costs about 0.6 ms, nearly as much as a whole one at intake, since its fingerprint needs its stacks. Such profiles were a quarter to a third of a flooded edge's time while it took them all.
