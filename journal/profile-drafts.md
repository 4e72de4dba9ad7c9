# Profiles: sort only the names that are shipped

## The problem

A reference region's 210 profiles a second cost 700 to 800 ns a span, against a budget of 300, or 714 µs a profile. Names were most of it.
Intake sorted each profile's names, the shard sorted each service's, and the owner of the range weighed the whole tree, to keep a part of it.

## What was built

Records, piles and partial tables now hold *drafts*: names and nodes as a builder met them. A pile of up to 12 waits for the seal, and is read once.
There the shard prunes its light services, and the owner sorts what is left. Models are the same, byte for byte.

Microseconds a reference profile, the best of three alternating runs on a busy machine:

| | Decompress | Read | Shard and seal | Owner | In all | ns a span |
|---|---|---|---|---|---|---|
| Before | 278 | 327 | 150 | 142 | 898 | 377 |
| After | 190 | 238 | 135 | 83 | 645 | 271 |

The first column is [the new inflater's](gunzip.md) gain. Each other step, from runs at other times, whose totals were higher:

| Step | Gain, µs |
|---|---|
| Drafts at intake, and short paths for the usual function and location | 75 to 90 |
| Pruning at the shard | 35 to 60 at the owner. By itself it cost the shard about 60 |
| Merging once, at the seal, instead of at the sixth profile | about 70 |
| A path's hash as a polynomial, so that a location is one step and a known stack one look-up | 5; 70 for the public Go profiles, 500 for the native ones |
| Reading ids of one or two bytes without a branch | about 7% of reading |

**In a running region the budget is still missed.** With 2,100 profiles a second on a machine with a load of 50 to 100, the stage took 1.0 ms a profile,
where the benchmark takes 0.6. Decompressing and reading were 1.7 and 1.6 times the benchmark's. Cores were shared and caches cold; we did not measure it on idle machines.

| Bytes a reference profile | Before | After |
|---|---|---|
| Record, on three disks and to two or three other nodes | 18,001 | 18,832 |
| The same, with ten instances | 18,476 | 20,330 |
| Partial table, at the seal | 6,540 | 2,657 |
| Model | 1,613 | 1,613 |

The seal pays for it. A region's shards have 1.7 CPU-seconds more to do then, and its owners 0.7 less.
If data age matters more than CPU, lower the 12 in `isDue`, which moves about 40% of the shards' part into the window.

## Why a shard may prune

A service's profiles all go to one shard, and a shard has no more time than its region. So a service that is light there is light in the region.
Every rung keeps less of a light service than rung 0 does, and pruning twice gives what pruning once does; a test compares the bytes at each rung.

The rule fades in large regions. A shard with under 3 MiB of drafts cannot know that the region is past the size up to which all stays whole,
and among few services most are over 0.5%. It then sends whole trees, as before.

## What was not built

[A later attempt](profile-blocks.md) built the first of these after all.

**Encoding at the shard, and no partial tables.** The shard knows neither the rung nor the region's total, so the owner would have to decode
the block again whenever either differed from the guess. `(other)` gathers services from all shards, so the merge would stay too.
What would go is one small draft's packing and reading, which we estimate at 30 µs a profile.

**Names kept from minute to minute.** A prototype that did so took 39 + 141 + 33 µs after decompression, with 1.4 GB for a region, and a looser coder.
But it read each upload where the names were. Our uploads reach any edge, and must be in a segment that can be read alone before they are acknowledged.
So the record spells its names, and the shard hashes them, whatever it remembers. Kept names would save only copying and sorting, about 25 µs by the profile.
Adding a minute's drafts in one go, to tables that are in the cache, costs no more than the prototype's cold tables did.

**Names without S2.** They are 44 kB as they are, and S2 takes about 100 µs both ways. That is what 30 kB more would cost on three disks and the network, by arithmetic.

**zstd's fastest level for the model's names** saved 23 µs, for blocks 20% larger. **One zstd encoder in place of four** saved nothing: one list takes 77 µs when it is compressed
again and again, and about 400 otherwise, so I blamed cold tables. It is more likely the branch predictor that learns the list.

**Longer lanes in the inflater.** At the low levels of klauspost's gzip, which `load` uses, a pprof has long runs of literals, and in 6 rounds of 14 the lanes find no match at which to meet.
Letting them run on gained 2 to 5%. With the standard library's gzip they always met.

## The hash

A polynomial modulo 2^64 gives equal hashes to certain pairs of stacks, whatever the seed. Those that we know need about 1,000 frames in the order of the Thue-Morse sequence.
They would count as one stack, and totals would stay exact. 750,000 damaged profiles were taken or refused as by the old reader, and the 204,000 taken gave equal blocks.

## Uploads of other types

A pprof names its types by indexes into a table of strings that comes last, so its first bytes say nothing. But the Go SDK sends `sample_type_config` with every type but CPU,
and a push has `__name__`. If those hold only names that we know to be of other things, the upload is passed over: 14 µs instead of 179. An unknown name means that it is read,
since a wrong guess would lose a CPU profile. `load` did not send that part, and now does. Without it, an upload is still decompressed whole.

## Functions of one name

Named functions of one name in different files stay one function. `go tool pprof -top` counts them so, and users compare the two. Adding the file only where two collide would name
one function differently from profile to profile, and adding it always would change every name that a user filters by, and put the files on the link.

## The collapse with many profiles

We did not reproduce [it](scale.md#many-profiles-a-collapse-that-we-did-not-mend). Three edges on one busy machine took 2,100 profiles and 150,000 spans a second on 5 cores, with exact totals; the load fell 6 s behind, so the run does not count.

Two suspects are cleared by reading that release. It refused before it decoded, so retries cost no parsing. And a shard's table had 190 MB for 14 MB of merged trees, far from its cliff.
Two remain, by arithmetic alone. A refused upload of about 58 kB is still drained, so 22,700 attempts a second were about 1 GB/s, three times the region's usual traffic.
And profiles make segments twice as large, so a holder's 32 MB of split ranges cover 6 s instead of 12. Each shard that lags further has the holder read the range again, at low priority.
