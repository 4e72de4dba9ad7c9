# How long a span is remembered

This is one design for three bugs: a resend after 15 minutes counted twice (C8), fingerprints collided (C9), and a burst of them stopped intake for 16 minutes (D4).
They pull apart. The first two want more bytes, and the third wants fewer.

## What no design can do

To take every new late span, and no resend, in any batch, a region must hold something of each span. For under one wrong answer in 1,000 years
at 6 million spans/s that is at least 57 bits, whatever the structure. A day at 500,000 spans/s is then over 300 GB, in each copy.
A region with less disk must forget. It can then refuse late spans, which loses a Collector's whole queue for fear of one request, or count and mark them.

## Decisions

| Decision | Why |
|---|---|
| Fingerprints are *young* for the horizon, and then *old*. Old ones stay while the disks have room, for up to two days | It is exact in any batch, through any edge, and for requests that were partly stored. It also shows that a late span is new, so that no window is marked for it (G10) |
| Old ones give way while a node has under a third of its room left | They must never cause push-back. A node that other programs have filled is not asked, or one fault would wipe the region's memory |
| A region lists at most 32,768 files | Each is in etcd and in every node's memory. It is a day for 22 shards |
| Each file lists its end times, as up to 16 ranges | Groups repeat every 73 minutes, so fresh spans would be looked for in 20 files of a day, and profiles in all |
| A look-up reads at most 32 old files | A clock that stands still, or is random, is in every file. Late spans that this cuts short are marked. [Merged runs](merging-old-fingerprints.md) have since replaced this |
| A fingerprint gains 16 bits from a second hash | The first 64 stay as they were, so the files of releases need no conversion |
| Intake is held to a rate and a burst whose young fingerprints fit 75% of the disks | Nothing else ends a refusal early without forgetting a young one |

## Collisions

Spans are compared only within one 4.3 s of end times, and one shard. At worst a region of 500,000 spans/s is one shard: 2.3e12 pairs in each 4.3 s.
Twelve regions make 2.0e20 pairs a year, which at 80 bits is one collision in 6,000 years. Each further shard divides the rate.
Files whose ranges were joined add a few comparisons. Profiles are compared with those of a few windows, and are a hundred times fewer.

## The pace

The leader keeps a token bucket in the cuts, so it outlasts the leader. It fills on the horizon's clock, at which fingerprints become free to go.
A node may take its share of what is left until the next cut. When it is empty the region pauses for a minute, or for two if requests went far past it.

A steady quota would be kinder to light senders than a pause. But the quota is in bytes, is split among the nodes, and makes resends wait or be rationed.
A pause is the push-back that a full disk already had, in which resends are taken.

## Considered

| Option | Why not |
|---|---|
| Only a digest of each request, for a day | A resend in another batch would count twice. It could not be told from a late span, so either it is unmarked, or all late spans are marked |
| Free young fingerprints when the disks fill | A resend within the horizon could count twice, to spare a refusal |
| Pace by the sizes of committed files | They are known 80 s late, so a burst would overshoot, and the pause to repay it has no bound |

## Wrong at first

- In memory, a second fingerprint with the same 64 bits went under the next number. That is another span's hash, which the first run of the tests showed.
- A leader whose disk is a third full holds no raw data for the center. Old fingerprints would have made that the rule.
- Room was made from the oldest windows before those that waiting data needs were taken out. Those could have used up the whole amount, for ever.
