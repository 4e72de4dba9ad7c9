# G10: flags are missing or false

**Status:** fixed.

**Found by** a model's reading of this journal ([record-values](../record-values.md), [coarsening](../coarsening.md), [fault-check](../fault-check.md)).

**How it shows.** All of a window's 60 values regenerated as placeholders. A span that comes once, 20 minutes late, marks its window as perhaps counted twice.

**Cause.** Opaque values that do not recur are taken for identifiers (`model/values`). Marks and flags go by what might have happened, and an offender's callers pay for its trees.

**Tests.** Each part below names its own. The report also spoke of other false marks. No trigger for them is known, and no test shows one.

## An offender that fills a shard: fixed

A shard that was full counted every further tree flat, and flagged whoever started it. In the test, none of 2,000 trees without the offender regenerated without a flag, and now all do.

When the room for trees is full, the shard sums its rows' counts by service, once. A service with over an eighth of the spans, and over half as many as the largest, is an offender.
Trees with a span of an offender then go flat, and the flag goes to the offender. Other trees get a third as much room again. If there is no offender, all go flat as before.

| Option | Verdict |
|---|---|
| From three quarters of the room on, count flat the trees of the service that has logged most | Not built. Every shard has a largest service, so one that is merely 80% full would gain flags |
| Let a service take three times what is still free | Not built. It needs a count by service on the path of every span, and a shard with one large service holds a quarter less than it did |
| Give the others more room, only when there is an offender | Chosen. Nothing goes flat sooner than it did, and a shard with room left does one comparison, as before. With an offender, the log of trees can take half of the fitter's memory where it took three eighths |

The others still go flat once they have used that third, which a flood early in a window can bring about. An offender that begins after the room is full is not told apart.
A caller of the offender is flagged only if its spans in the flat trees differ in their children, which is a real loss.

`TestAnOffenderThatFillsAShardDoesNotCoarsenOthers` and `TestOthersGoFlatOnceTheyFillTheirOwnRoom` are in `internal/model`.

`TestOnlyTheOffenderIsCoarsened` had been loosened to let a second service be flagged. That flag is true: the offender calls that service, whose spans then lie in flat trees and differ in their children.
The test now demands exactly one flagged service under a budget that has room for the others. Under its old budget, it also demands that every tree without the offender regenerates with its exact shape.

## Long values: fixed by their digests

Intake already kept a digest of each value that it left out. If a key has up to 100 such strings, each is now counted as a value of its own, whose text is a placeholder with the digest. A search hashes the text that it is asked for.
The text is still not in the model, so the flag for lost values that recur stays.

- The digests alone were not enough, as we first guessed. A shard logged one for each of a key's first 255 traces, and not for every span. It now logs all until it has seen over 100 different ones.
  The others must not count as evidence that values recur, or an id on every span of its trace would be flagged, so they have their own byte in the chunk.
- The model found the spans, but Jaeger's search lost them again whenever it checked the finished trace for another tag, since it compared texts. It now knows the placeholder.
- Arrays and maps keep one placeholder. Intake also leaves out those that hold a dropped key, and a hash of a short map would let the center guess the dropped value. A search could not find an array's element by a digest of the whole anyway.

| One minute, without profiles | Attributes before | After | Flags |
|---|---|---|---|
| Reference, 500,000 spans/s on 6 shards | 7.63 MB of 46.1 | 7.68 MB | none |
| Fleet, likewise | 12.55 MB of 56.0 | 12.60 MB | none |
| Fat, 10,000 spans/s | 2.2 MB of 5.4 | 3.4 MB | none |
| Hot, 100,000 spans/s | 2.2 MB of 16 | 3.4 MB | as before |

Hot has many quiet services, and the trial's stand-in for intake leaves out their request ids, which now get digests. A real edge keeps those ids by name, and did before.
These are from `tracefold fidelity --workload NAME --size-only --no-profiles`. Keeping fat's values themselves took a model of 20 s from 2.9 or 4.8 MB to 16 (see below).
Each run of reference and fleet took under 0.5% more CPU time than the old build beside it: 198.8 s against 198.3, and 268.3 against 267.1. That is one run each, and includes making the spans.
`BenchmarkModel`, in three alternate runs on a busy machine, took 2,449, 2,273 and 2,047 ns a span to fit before, and 2,683, 2,211 and 1,973 after. Its merge took 457 to 491 ns before, and 435 to 466 after. The noise is larger than any change.

`TestLongValuesOfAKeyWithFewKeepTheirCountsAndAreFound` in `internal/model/values` took the place of the marked test, which would have passed on a flag alone.
`TestASearchFindsALongValueThatIntakeLeftOut` in `internal/center` asks both of Jaeger's APIs.

## An offender under many entries: fixed

Its trees counted against it only where it made 256 of an entry's shapes. Eight are now enough, if they are still three quarters of them. `TestAnOffenderUnderManyEntriesDoesNotCoarsenItsCaller` in `internal/model` failed before.

## Long values: earlier tries, which were undone

Only intake knows why it left a value out. We had one bit of the digest say that the value was among its window's first, and so was lost to its size and not to its key's number of values.
The merge flagged a key that has up to 100 values and such a digest, whether or not they recur. That flagged 7 services of the ordinary fat workload, and `TestEveryProtocolAndMessyTraffic` denies any flag there. A fix has to keep those values, or show that the flag is due.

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
