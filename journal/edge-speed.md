# The edge's speed

The [baseline](baseline.md) did 4.6 times the peer's spans per CPU-second and missed the data age by a second. In alternating
runs `e8f9d3d` did 15%, 3% and 19% more, with recall added, and its data age was 10 s lower. The changes below share that with
[the work between seal and center](seal-to-center.md); we did not measure their parts in it. Acknowledgement p99 rose by 4 ms,
and we have not found which change did that. Eight times the peer is **not reached**: we are at 4.9.

## Fresh memory

Profiles from small VMs charged a lot to `memmove` and to first writes into new slices. What is live swings with each window,
so Go gave memory back after each seal and faulted it in again before the next. `982a124` sets the collector's goal from the most
that was live in 150 s, and asks for huge pages in the low part of the heap.

| One edge, 120,000 spans/s, a busy machine, one run each | Page faults a minute | Spans per CPU-second | Resident |
|---|---|---|---|
| Before | 251,000 | 158,000 | 1.4 GiB |
| After, with `11edee1` and `df94e4e` | 16,500 | 162,000 | 2.0 GiB |

I expected far more, and system time did not fall at all. The gain in CPU is within that machine's noise. The cost is that a node stays
near its peak memory. With one core and a budget of 2 GiB, the cardinality variant at 100,000 spans/s peaked at 1,812 MiB.
That run's acknowledgement p99 was 3.6 s, with `GOMAXPROCS=1` on an overloaded machine; it was not repeated.

## Cache misses in assembly

Looking up fingerprints took 1.25 s of an edge's 41 s, one miss after another. Loading a trace's slots in one loop first left 0.31 s
in the look-up, plus that loop (`11edee1`). The arena's links also moved out of its chunks, so that following a chain waits for none.

## Merging attributes

Merging six shards' reference minute took 13 CPU-seconds, half of it for attributes. Reusing memory between services took that
half from 6.4 to 5.7 s, and the model stayed the same byte for byte (`df94e4e`).
The aim was to halve the seal, the merge and the partial models, and it was missed. No part of the merge stands out, and the
seal's 0.7 s a shard for attributes is unchanged. Two ways to avoid work were left unbuilt:

- Pricing the coarser rungs only when the budget needs them would save about 1 s in 13, for a second round of offers.
- Dropping values that one shard saw once would shrink the partial models (46 of 89 MB, without profiles, are attributes), but would take spans
  from a rare cause.

## Payloads on every service

The first run of the fat variant, on an overloaded machine, flagged 1,297 services. A writer kept up to 256 KiB of unrepeated values for each service,
which can be 500 MB over 2,100 of them, more than a shard's attribute counts may hold. `e8f9d3d` adds a bound of 32 MiB over all
services, past which a key gets 8 KiB. The next run flagged none. The cost: past that bound, more first uses of long values become placeholders.

## Does our gunzip earn its lines?

The rule was to go back to the library unless the whole edge gained 8%. One edge, 120,000 spans/s, in turn, on a busy machine:

| Spans per CPU-second | | | | Decompression's share of the profile |
|---|---|---|---|---|
| Ours | 117,530 | 119,889 | 119,191 | 12 to 14% |
| klauspost/compress | 101,078 | 117,034 | 106,495 | 24 to 27% |
| Ours, with profile-guided optimisation | 120,383 | 134,448 | 119,477 | 12 to 15% |

Ours gained 12% by the medians and about 16% by the shares, so it stayed, [until the library caught up](gunzip.md). Profile-guided optimisation gained 2%, 12% and nothing.
That is no result, and it needs a profile to be kept fresh, so we left it out.

## A measurement that failed

To save time I ran four regions at once on 32 vCPUs. The load average reached 130, the loads fell behind, and the comparisons were void.

## What is left

An edge's CPU on the reference workload, over HTTP, at `e8f9d3d`:

| % | |
|---|---|
| 11 each | encoding records; fitting traces; merging |
| 10 | decompression |
| 9 each | the walk; system calls |
| 5 each | expanding records; decoding slices; reading profiles |
| 4 each | sealing; cutting slices |
| 1.4 | marking for the collector |

Eight times the peer needs 39% less, and no single change offers that. I would next try records that the shard can count without
expanding them, and a cache of each service's symbols for profiles.

JSON was the worst gap, and was [fixed later](otlp-json.md). Its time was in pdata's decoder, and in our scan that bounds the nesting. Next come many
profiles, where reading and decompressing them was the largest cost by far. With one hot operation, map look-ups rose among the top three costs.
