# W302: the keys of small traces took a third more disk

**Status:** fixed. No release had it.

**Found by** `TestSegmentsMayTakeOverHalfOfTheFreeSpace` in `test/sim`, which failed about half of its runs with one or two refused requests.

**Cause.** The [span index](../one-index.md) pays 11 bytes for each piece: its trace, its step, its number of spans and its top's time. That is little among 20 spans.
But a trace of one root server took 21.3 bytes, against 15.7 before, so regions with small traces filled their disks sooner.

**Fix.** A piece that has as many spans as the one before is stored as its distance in time from that, in 3 bytes where it took 6. Its top's stamp is left out if only its time differs.
A lone span then takes 16 bytes, of which 101 bits are hashes and 22 are time. The test is unchanged, and passed 42 of 42 runs.
At 10,000 spans/s the reference workload's index went from 11.9 to 11.7 bytes a span, and fleet's from 13.1 to 12.9.

**What is left.** Lone servers of many processes, in turn, take 20 bytes, since their signs differ. We did not time the commit or a search again.

**Tests.** `TestALoneSpansKeyTakesSixteenBytes` and `TestThePiecesOfAPageComeBack` in `internal/model/stitch`.
