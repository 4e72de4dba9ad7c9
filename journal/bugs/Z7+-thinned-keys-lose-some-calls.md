# Z7+: a long cut can lose calls that have no client span

**Status:** partly fixed. It is what the fix of [Z7](Z7-cut-region-stops-healthy-one.md) left.

**Found by** a model, while it made that fix.

**How it shows.** A busy region's disks and link are full of keys during a cut. A call across that cut is then not joined if it has no client span, or was also answered in its own region, or is between a root client and a root server with one id ([W134](W134-servers-keys-shorten-the-spool.md)). It counts as from `(caller not seen)`, in a marked window.
A late span of the same region lacks its parent in the same way, if it is sealed after that parent's key went. It may then count as a request of its own, or a `receive` span above it may lose its failure. Those windows are marked too.

**Cause.** Those keys were [thinned](../thinning-keys.md). No encoding of all keys fits every link, so the only other choice is to refuse spans. Larger disks put it off.

Until [claims went](../one-index.md), a late span could do without its parent's key while its shard remembered the parent.

**What was fixed.** Thinning keeps every key that a sealed fragment of its own region asks for, takes the last two windows last, and keeps the keys of consumers until its second step.
So a late span of the same region loses its parent only if it is over a window late, or the disks hold less than two windows' keys.

**How likely the late spans' loss is.** A shard of 1672ed94 remembered about one span for each 220 bytes of `memory_bytes`, and nothing across a restart. The disks' room for keys now does that job, at 12 bytes a span in three copies.
This is arithmetic, for a region of 500,000 spans/s that is [sized as the manual says](../../docs/reference/performance.md#sizing), with models of 72 MB:

| How late a span may be, and still find any parent in its region | Minutes |
|---|---|
| 1672ed94, until a shard restarts | 10 |
| Now, with no cut | 15, which is the reach |
| The reference load, at the end of a cut that fills its spool, after about 75 minutes | 10 |
| Fleet, cut off for up to about 40 minutes | 10 or more |
| Fleet, in the last 3 minutes before it pushes back, after about an hour | under 2 |
| A healthy region, hours into another's cut | 5 |

Smaller disks do not change that much. A region takes only the spans whose fingerprints it can keep for 15 minutes, and at that rate the keys' room and an empty spool's hold about 7 minutes of keys.
A Collector gives up after 5 minutes, and producers keep their keys through all steps, so lagging consumers are not affected.

On real processes a region with a disk of 4 MiB was cut off for 7 minutes, in which it thinned its keys and filled its spool. Windows were 5 s, and 15% of the spans came up to four windows late.
Of 12,450 calls, 1672ed94 left 30 spans without their parents and counted 5 requests twice. This build left 17, all calls without a client span, and counted none twice. That is one run of each.

A span index is otherwise lost only with all its copies, which is past what a region promises to outlive. With one edge's three files deleted while it was stopped, 106 of 1,200 traces stayed in pieces, against 98 with 1672ed94. Both marked them.

**Why the rest stays.** Nothing tells which span a late child will name, so all keys of a window must be kept somewhere, and this arises only once the disks are full. Counting the last two windows' keys as never giving way would refuse spans about 3 minutes sooner, for the sake of joins.
A healthy region could pass its oldest thinned keys to the center before it thins any within reach. That would put 22 MB a minute on every link and on the center's disks from the start of any cut, for spans that are over 5 minutes late. We built neither.

**What failed.** We first kept only the keys that sealed fragments ask for. With every span index thinned as soon as it was sealed, 60 nested consumers then counted as 96.
Keeping consumers' keys for good would make a region of lone consumers push back, as in [Z8](Z8-spool-lasts-half-its-time.md).

**Tests.** `TestARegionsOwnLateCallsOutlastThinning` in `internal/center/query`; `TestANestedConsumerCountsOnceWithoutSpareKeys` and `TestAReceiveKeepsItsFailureWithoutSpareKeys` in `internal/center`.
Expected to fail: `TestACallWithNoClientSpanOutlastsALackOfRoom` in `internal/center/query`.
