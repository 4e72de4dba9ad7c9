# G10: flags are missing or false

**Status:** open for long values, for an offender that fills a shard, and for some false marks.

**Found by** a model's reading of this journal ([record-values](../record-values.md), [coarsening](../coarsening.md), [fault-check](../fault-check.md)).

**How it shows.** All of a window's 60 values regenerated as placeholders. A span that comes once, 20 minutes late, marks its window as perhaps counted twice.

**Cause.** Opaque values that do not recur are taken for identifiers (`model/values`). Marks and flags go by what might have happened, and an offender's callers pay for its trees.

**Tests.** Expected to fail: `TestAnOffenderThatFillsAShardDoesNotCoarsenOthers` in `internal/model`. A shard that is full counts every further tree flat, before anything knows whose fault that is.
No test shows the other false marks. Neither was tried.

## An offender under many entries: fixed

Its trees counted against it only where it made 256 of an entry's shapes. Eight are now enough, if they are still three quarters of them. `TestAnOffenderUnderManyEntriesDoesNotCoarsenItsCaller` in `internal/model` failed before.

## Long values: tried, and undone

Only intake knows why it left a value out. We had one bit of the digest say that the value was among its window's first, and so was lost to its size and not to its key's number of values.
The merge flagged a key that has up to 100 values and such a digest, whether or not they recur. That flagged 7 services of the ordinary fat workload, and `TestEveryProtocolAndMessyTraffic` denies any flag there. A fix has to keep those values, or show that the flag is due.
Expected to fail: `TestSixtyLongValuesAreKeptOrFlagged` in `internal/model/values`.

Both ways were then tried in their simplest form, on three edges with the fat workload, 2,100 services and windows of 20 s. Each figure is from the two whole windows of one run.

| Tried | Result |
|---|---|
| Flag any key with up to 100 values that has lost some, since short ones are now kept | At 2,000 spans/s it flagged 1,400 services in each window, from none. It also flags ids in a quiet window and the late few of many values, and eight tests in `internal/model/values` failed |
| Keep a window's first 160 values whatever their length | The test passed, and nothing was flagged. But a model grew from 1.5 or 2.1 MB to 8 MB, and at 10,000 spans/s from 2.9 or 4.8 MB to 16. That is 6.5 Mbit/s for a fiftieth of a reference region's spans, and nothing bounds it for a writer. Values of over 4 KiB still need room in the dictionary, so some would still be lost unflagged |

A quiet service's request bodies and sixty long values that matter look the same. So a region that records payloads must either ship them or have most of its services flagged, and a flag also withdraws the promise on percentiles.
A mark for one key, which does not count as coarsening, would do. It needs the bit from intake and a new field in models, and was not built.

## Few values after many: fixed

Intake now keeps the first 160 new values of each key in each window of the spans, even while the key is closed. That is more than the 100 that a model promises, since a value can count as new twice.
A flag was no way out: it would have fallen on the last window of every load, and on every id in a quiet service.

By arithmetic, a reference region's three edges spell out about 1.6 million ids a minute that they left out before, of 60 million. That cost was not measured.
Values of over 256 bytes are left to their limits on bytes, as every service that records payloads would otherwise send them all.
`TestAWindowsFewValuesAreKeptAfterABusyOne` in `internal/model/values` shows it. The earlier test gave both of its windows' spans one time, which intake cannot tell apart.

The warning that a fingerprint file cannot be read is no longer logged for a read that was cancelled. No test shows that.

## A late span that came once: fixed

Fingerprints now [stay for two days](../remembering-spans.md), so the region knows that such a span is new. It marks a window only if some of its fingerprints have had to go.
`TestALateSpanThatCameOnceMarksNoWindow` and `TestLateSpansAndRunningBadClocksMarkNothing` in `test/sim` show it.
