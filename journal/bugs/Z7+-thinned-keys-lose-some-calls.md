# Z7+: a long cut can lose calls that have no client span

**Status:** partly fixed. It is what the fix of [Z7](Z7-cut-region-stops-healthy-one.md) left.

**Found by** a model, while it made that fix.

**How it shows.** A busy region's disks and link are full of keys during a cut. A call across that cut is then not joined if it has no client span, or was also answered in its own region, or is between a root client and a root server with one id ([W134](W134-servers-keys-shorten-the-spool.md)). It counts as from `(caller not seen)`, in a marked window.
A late span of the same region lacks its parent in the same way, if it is sealed after that parent's key went. It may then count as a request of its own, or a `receive` span above it may lose its failure. Those windows are marked too.

**Cause.** Those keys were [thinned](../thinning-keys.md). No encoding of all keys fits every link, so the only other choice is to refuse spans. Larger disks put it off.

Until [claims went](../one-index.md), a late span could do without its parent's key while its shard remembered the parent.

**What was fixed.** Thinning keeps every key that a sealed fragment of its own region asks for, takes the last two windows last, and keeps the keys of consumers until its second step.
So a late span of the same region loses its parent only if it is over a window late, or the disks hold less than two windows' keys.

**What failed.** We first kept only the keys that sealed fragments ask for. With every span index thinned as soon as it was sealed, 60 nested consumers then counted as 96.
Keeping consumers' keys for good would make a region of lone consumers push back, as in [Z8](Z8-spool-lasts-half-its-time.md).

**Tests.** `TestARegionsOwnLateCallsOutlastThinning` in `internal/center/query`; `TestANestedConsumerCountsOnceWithoutSpareKeys` and `TestAReceiveKeepsItsFailureWithoutSpareKeys` in `internal/center`.
Expected to fail: `TestACallWithNoClientSpanOutlastsALackOfRoom` in `internal/center/query`.
