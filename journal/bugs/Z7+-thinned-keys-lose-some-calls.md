# Z7+: a long cut can lose calls that have no client span

**Status:** open. It is what the fix of [Z7](Z7-cut-region-stops-healthy-one.md) left.

**Found by** a model, while it made that fix.

**How it shows.** A busy region's disks and link are full of keys during a cut. A call across that cut is then not joined if it has no client span, or was also answered in its own region, or is between a root client and a root server with one id ([W134](W134-servers-keys-shorten-the-spool.md)). It counts as from `(caller not seen)`, in a marked window. A `receive` span's own failure is lost in the same way if its message is fitted apart.

**Cause.** Those keys were [thinned](../thinning-keys.md). No encoding of all keys fits every link, so the only other choice is to refuse spans. Larger disks put it off.

**Tests.** `TestACallWithNoClientSpanOutlastsALackOfRoom` in `internal/center/query`, and `TestAReceiveKeepsItsFailureWithoutSpareKeys` in `internal/center`.
