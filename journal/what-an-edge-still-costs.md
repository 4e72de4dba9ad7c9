# What an edge still costs

## The problem

The target is 1.55 times 1672ed94's spans per edge CPU-second, which is about 5,950 ns a span where that release takes 9,230. [After the port](cost-after-the-port.md) an edge took 7,535.
The changes below save about 150 to 250 ns, or 2 to 3%. **We expect the target to be missed**: the estimate at the end is 6,300 to 6,400 ns.
The fat variant had a real bottleneck, and its encoding now takes a quarter of the time or less.

## Method

The machine had 32 vCPUs of AMD Zen 5, and a load of 50 to 650. Two runs of `BenchmarkWindow` on different cores at the same time took 883 and 1,013 ns, and the slower build was in fact the faster.
**So both builds run at the same time on the same core,** and report their threads' CPU time. They then share every neighbour, and two builds that hardly differ gave 1,018 and 1,015.
Each figure is one such pair.

Whole edges were compared as two regions of three edges, side by side on the same 26 cores, each with 100,000 spans/s of 420 services and the same seed. That keeps the profiles' and the services' share of a span,
but the fixed costs weigh five times as much. Their data was in memory, so no disk is in those figures. **Nothing here was run at the full rate.**
The profile that chose the changes is that of [twenty edges on separate machines](where-the-time-goes.md).

## What was kept

| Change | Benchmark, ns a span | Before | After |
|---|---|---|---|
| The rules for layers ask a row's gist first. A request under a server, which is nearly every one, no longer loads two rows and their strings. The sign of a query is prefetched | `BenchmarkWindow` | 1,038 | 981 |
| A text of only hexadecimal digits is not searched for credentials. `hashOf` gives digits the codes of letters, so a random id stopped the search at places that no CPU could guess | `BenchmarkPath/reference`, encoding | 492 | 448 |
| The same, on fleet | | 577 | 556 |
| Pairs of a value and a caller are counted in a table that they index, and not by hashes | `BenchmarkMinute`, the owner | 551 | 519 |
| A slice gets its memory once. It used to grow for each megabyte of frames, and allocated 14.7 MB where it now takes 3.4 | `BenchmarkSlice`, in wall time on a shared core | 383 | 107 |
| CRC-32C is folded with AVX-512, by the code that gzip's checksum already had | `BenchmarkCastagnoli`, 64 KiB: GB/s in the cache, and not in it | 25; 7 | 55; 16 |

The slice's figure overstates the gain: on the separate machines all of its growing and copying was 60 ns. A region of three edges never splits a range, and gains nothing from it.
All checksums were 110 ns there. In the regions of three, they take 51 ns, and b28d206d's 94.
No format changed, and the benchmarks' chunks, frames and blocks have the same sizes as before.

## The fat variant

Encoding took 22,000 to 26,000 ns a span, nearly all of it in the search for credentials, **and within the encoder's lock**. So an edge could take about 45,000 such spans a second, whatever its cores.
The port had brought that about, when it left the search to the encoder. No profile of the reference workload showed it.

| Step | `BenchmarkPath/fat`, encoding: before | After |
|---|---|---|
| Three quarters of the payloads were scanned whole, at 5 ns a byte, because they had the word "signature". That names a credential only before "=", so the first look now asks for one. It also stops only where a word ends, but for the starts of tokens | 25,945 | 8,140 |
| The first look skims long texts five bytes at a time, by a table of pairs | 7,660 | 6,353 |
| It carries what it knows from one word to the next, and so takes seven bytes at a time | 5,212 | 4,651 |
| An attribute of 2 KiB or more is screened before the encoder's lock is taken | Not timed. In a running edge, 0.7 s of the encoder's 5.9 are left within the lock | |

`TestATextThatIsSparedHasNoCredential` gives the scanner every random text that the first look spares, and requires it to find nothing.
A long attribute that has a code used to need no screening, and now needs it whenever it has left the table of clean texts, as in 1672ed94. The table of pairs and the early screening took reference from 561 ns to 575.

**A payload that has a secret's name, a program's or an "@" is still scanned whole,** though on all cores. Real payloads will often have one. The scanner carries its state from the text's start, so it cannot begin at the word.

In a region at 20,000 fat spans/s, before the step to seven bytes, the first look was still the largest cost, at 4,300 ns a span, and inflating took 2,250. Next we would do it with byte shuffles, 32 bytes at a time.
We reckon that would save half: eight groups of about ten endings would pass a seventh of all words.

## What gained nothing

| Tried | Result |
|---|---|
| Profile-guided optimisation, for the fourth time, now with a method that can show 1% | The shard went from 989 to 959 ns, and reference's walk and encoding from 621 to 609. Fleet's went from 622 to 676, and a profile from 939 to 957 µs. **Whole edges took 8,046, 7,735 and 6,825 ns in three windows without it, and 7,995, 7,700 and 6,830 with it.** A build takes three more CPU-minutes |
| [The program's code and constants in huge pages](what-an-edge-still-costs.huge-text.patch). I had guessed that each beat begins with cold page tables | 7,513 and 7,501 ns without, and 7,378 and 7,615 with, for 56 MB |
| [Prefetching the signs of servers, and the values that the learner of shared keys reads](what-an-edge-still-costs.prefetch.patch) | 1,018 against 1,015 |
| Keeping the threads of `background.Do`, which makes one for each call | Not built: three edges made about ten a second, and `clone` was 0.2% of the samples |

## What is in no profile

About 900 ns a span are in the processes' times and not in Go's profile. They are not page faults, of which three edges had 160 a second, with 92% of an edge's memory in huge pages.
**They seem to be thread switches.** In one minute the kernel charged three edges 47.9 s. A timer that runs only while a thread is on a core sampled 35.6 s, and Go's profile had 42.0.
There were 242,000 switches, so the 12.3 s are 51 µs for each, which is what [we had found a switch to cost](beat.md) on these virtual machines. `perf` ran meanwhile, and may have added to that.

| Switches a second, in three edges without disks or a profiler | |
|---|---|
| A thread sleeps in Go's poller | 890 |
| A thread that was woken to look for work sleeps again | 900 |
| Preempted, on this busy machine | 360 |
| The runtime's monitor | 300 |
| Hand-offs of the threads that are locked for low priority | 45 |

So each event, such as a beat, an append or a confirmation, costs two: Go wakes a second thread to take over the polling. At 500,000 spans/s these would be 250 ns a span.
Disks add about 2,300 waits a second. One thread's CPU for a commit of 200 KiB on ext4 without a journal, in two runs of 150:

| | µs | Waits |
|---|---|---|
| One sync, which [cannot tell a cut file from a torn one](bugs/A18-short-tail.md) | 223; 221 | 3.0 |
| **Two syncs, as today** | 328; 285 | 5.3 to 6.1 |
| Two writes with `RWF_DSYNC` | 277; 278 | 5.3 |
| Two syncs, after `fallocate` | 267; 267 | 5.3 |
| Two syncs, after `ftruncate` | 290; 299 | 5.5 |

At 420 commits a second, the second sync costs 55 to 90 ns a span.

## What stands in the way

Side by side for three windows, the profiles of today's edges had 118.0 s and b28d206d's 108.4, while inflating took 6.1 s in both. That is 530 ns a span, and the second sync comes on top.
b28d206d takes about 5,800 ns at the full rate, hence the estimate of 6,300 to 6,400. Of the 530:

| ns a span | What for |
|---|---|
| 180 | `Fitter.Add`: the signs and stamps of keys are 65, and the rules for layers 30 |
| 100 | The search for credentials, in resources, events and new values, and the sample for resends |
| 55 | The live counts |
| 70 | A profile's fingerprint, and telling its namesakes apart |
| 35 | Values that go with their callers |

Each of these is a fix or a promise that b28d206d lacks. Beyond them the profile is flat: apart from system calls, copies, inflating and AES, no function has 2%.

| Left unbuilt | At most, ns a span | Why not |
|---|---|---|
| One thread that polls, sends and syncs for all of a node's segments | 300 | It is a new design of the log's every wait, and a slow disk must not stop it |
| Forms that stay defined from window to window | 130 | An owner that takes over a slot, and every replay, would have to ask for them |
| Stored files written past the page cache. A megabyte takes 250 µs and not 600 | 20 here, 70 on the separate machines | The center's asks then read the span index from the disk, in small pieces, on the way to the data's age |
| `reuse.Pool` without weak pointers | 45 | Its memory would then be freed by a cleanup, at no certain collection |
| The sum for a profile's fingerprint taken at intake | 30 | A request's digest covers the record, so resends across an upgrade would need both forms |
| A service's names kept between profiles | 40 | A segment must be readable alone, so each record still spells them, and the shard still decompresses and hashes them. [This was reckoned before](profile-drafts.md#what-was-not-built) |

Those are upper bounds, and the target needs about two thirds of their sum.

## Against 1672ed94

The release and 26a266b7 took turns on an otherwise idle 32-vCPU AMD EPYC VM, with `bench --rate 500000 --windows 1 --seed 73391`. Each used its own load and `check`, and all six runs passed.

| By run | 1672ed94 | 26a266b7 |
|---|---|---|
| Edge CPU, ns a span | 10,243; 9,072; 8,138 | 6,151; 6,038; 6,776 |
| Model, MB | 57.6; 57.5; 57.7 | 39.3; 39.3; 39.4 |
| Worst data age, s | 118.6; 114.5; 114.2 | 100.2; 100.1; 101.4 |
| Acknowledgement p99, ms | 42; 79; 33 | 38; 38; 52 |
| Peak memory of an edge, MiB | 5,310; 5,355; 5,189 | 6,425; 6,584; 6,140 |
| Time that the host withheld, s | 23; 13; 6 | 2; 1; 76 |

**By the medians that is 1.47 times the spans a CPU-second, which misses 1.55.** The release's slower runs lost more to the host, so that may overstate the gain: the best runs give 1.35, and the worst new run against the best old one 1.20.
An edge's peak memory is a fifth higher, since it collects its garbage less often while it has room. Fleet was not timed.

## Again at 875888ba

The method was the same, with the seed 88417. All six runs passed `check`. The release's first run did not carry the rate, since the host withheld so much, and does not count.

| By run | 1672ed94 | 875888ba |
|---|---|---|
| Edge CPU, ns a span | (13,725); 8,933; 7,763 | 6,316; 6,336; 6,338 |
| Model, MB | (56.1); 55.6; 55.9 | 38.0; 37.9; 37.7 |
| Worst data age, s | (134.0); 114.2; 113.7 | 99.7; 99.7; 99.4 |
| Acknowledgement p99, ms | (652); 37; 32 | 67; 39; 39 |
| Peak memory of an edge, MiB | (5,160); 5,181; 5,440 | 6,166; 6,880; 6,498 |
| Time that the host withheld, s | (1,628); 34; 2 | 151; 3; 2 |

**That is 1.32 times the spans a CPU-second, and 1.22 in the one pair whose host was quiet for both.** Nothing that was meant to save an edge's CPU came between the two comparisons, so the earlier 1.47 probably owed something to the release's noisy runs.
