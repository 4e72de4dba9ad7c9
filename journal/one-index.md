# One way to join cut traces

The sections up to "What went wrong" describe b28d206d, an unreleased commit, and their figures are its own. [The last section](#on-top-of-1672ed94) says what was kept of that, and what changed.

## The problem

A parent could be found by a key in its model, by a key in the reserve, or by a claim that described it. The first and the last needed a shard to remember its latest spans, and the parents that fragments waited for.
That memory took a third as much again as the fitter's tables. It was lost at every restart, so more code said when a join might be missing for that reason.
Claims had been built so that most spans would need no key. But since 7ec61cc7 every span that is no database call had a key anyway, at about 15 bytes in the trees' log.

At the center, a region's minute took 14 to 25 CPU-s of joins with one minute in reach. A running center has 16 in reach, and two costs grow with that.
Each answer made all of a model's earlier answers again, and each step read the whole lists of all 192 models in reach.

## What we built

1. **Every cut is a key that is looked up in the reserve.** A fitter remembers nothing of a trace. Claims are only read, in the models of earlier releases.
2. **A span's key is one word of 8 bytes,** from the shard's chunk to the reserve. Its place is its position, and most stamps fit in 3 of its bits.
3. **A reserve is searched by trace.** A column has 5 bytes for each piece, and only the pages with a trace that is asked for are read. For that a fragment ships 16 more bits of its trace's hash.
4. **A span that is counted flat keeps a key without a place.** The center then flags just the fragments under such spans, as claims used to let it.
5. **Only a server that may be Zipkin's ships its own key too.** One whose flags say that its parent is remote does not. That halves the keys of the reference workload's fragments.
6. **The center's lists are columns,** so a step reads 5 bytes of each end in reach, and the rest only where a key matches.
7. **A late answer goes into a small second list,** and only its own anchors are looked up.
8. **Those are looked up in the model's *structure*:** its rows and shapes without durations, times or values, which the center writes while it adds the model up.
9. **A step waits for the answers that are about to come,** so a window takes one step and not up to thirteen. We did not measure that by itself; the benchmark below always takes one.
10. **Ends, structures and answers are deleted** about two hours after their window.

## What each gained

All times are from a machine that other work kept busy, and each is one run.

**The edge (1 to 5).** `bench` at 120,000 spans/s on three edges, one window, seed 88102. The commits before and after ran side by side, on six cores each, and both passed `check`.

| | Before | After |
|---|---|---|
| Fitting, ns a span | 1,108 | 1,007 |
| Counting and encoding trees | 681 | 614 |
| Searching reserves, of which there were two | 21 | 7 |
| All of the edge | 14,267 | 14,042 |
| Bytes a span sent to other nodes | 275 | 281 |
| Peak memory of a process | 2,654 MiB | 2,608 |

The run is too short and too slow to show the memory. The shard's was 8 bytes a span, up to 128 MiB for each 384 of tables.

| At the full rate | Before | After |
|---|---|---|
| A reserve | 246 MB in an earlier study, without database spans | 280 MB, with them, and with the exact ends of clients |
| What a search must read of each reserve in reach, by the formats | 123 MB | 7.5 MB |

**The center (6 to 8).** `BenchmarkJoins` in `center/ledger` gives the last minute's cost for one region. One span in 5,000 is 1 to 14 windows late.

| Two regions at the full rate, in their third minute | Taking answers, CPU-s | Steps, CPU-s | MB read |
|---|---|---|---|
| Before. Its models were coarsened, which flatters it | 7.9 | 5.0 | 718 |
| With the index (1 to 5) | 12.8 | 5.6 | 575 |
| And with columns and the second list (6, 7) | 4.3 | 3.7 | 281 |

Decoding groups was then three quarters of taking answers, which is why we built 8. With it, the *second* minute took 1.6 and 3.1 CPU-s, and read 108 MB. The structure takes 19 MB of a file of ends of 29.
Before, 12 regions at 5,000 spans/s took 3.0 and 0.45 CPU-s in their 18th minute, and read 369 MB. That run failed with the new code, as the machine was too busy for its store.
Two such regions now take 3.3 and 0.06 CPU-s in their 17th minute. So each old model that gets an answer still costs about a quarter of a second, whatever its size. We take that to be decoding all its names, but did not profile it.
Twelve full regions with 16 minutes in reach were not measured, and with children as late as these they may take over 10 CPU-s each.

`BenchmarkStepAmongTwelveRegions` has since made twelve regions of 48 minutes from the lists of two, by changing their keys. A step took 4.8 to 6.6 CPU-s and read 1.5 GB, and taking answers took 1.3 CPU-s for two minutes in reach.
Its regions have about 200,000 cut calls where twelve real ones had 368,000, and only one older minute has late children.

Without 6 and 7, the index alone made the center slower: each late child was now an answer, and each answer made the model's earlier ones again.

## Designs that lost

**Answers that carry all that the graph needs** (`journal/rows-in-the-index.patch` in b28d206d). The center would then need no model for a join, and real durations would replace the decks.
The index must then hold each span's row, parent, status and duration. The patch only writes those, to size them: 14.1 bytes a span at 20,000 spans/s, against 9.3 at the full rate, or 423 MB a window in each of three synced copies that are kept for 17 minutes.
Regions are upgraded after the center, so the path that opens a model would have had to stay as well. The structure (8) moves the same facts to the center, where they cost no edge anything.

**A window's cut calls as a table that is rebuilt whole** (`journal/whole-rebuild.patch` in b28d206d). There would be no negative rows, and no step would have to work out what an earlier one had filed.
The patch only joins whole each model that a step touches, to time that. For two regions at 5,000 spans/s, the steps of the 17th minute took 1.54 CPU-s, against 0.06.
Late children and consumers touch every window in reach each minute, so that cost grows with the reach. Rules that read by delivery need the differences between versions anyway, and stored windows have negative rows that must be read.
So those rows stay, in blocks too. So do decks, and the second keys for fostering and for Zipkin's servers.

**A reserve sorted by key.** Twelve regions ask for 2 million keys a minute, which would touch every page. We did not build it.

**Shorter keys.** Once the trace matches, a parent need only be told from the other spans of its trace. But a fleet makes about 2^48 such comparisons a year, so under 7 bytes would invent a call every few years.

## What it costs

- A late child or a parent across a seal takes a round trip, and about 17 bytes of an answer. If the region's reserve is lost, its call is missing and marked, where a claim would have joined it. Requests served that may be nested are then marked too.
- A fragment that is counted flat, and whose sender sets no span flags, marks the calls of all services in its window. The shard's memory used to know when its parent was in its own service.
- While any region still runs 732badbd, its asks are by key, and the upgraded regions read whole reserves for them.
- A center that has lost its etcd data can join again only the windows that still have their ends. Labels name the final files of joins, and it takes the earlier calls from those.

## What went wrong

- A late server under a skewed clock no longer ended after its root, since the shard's memory had supplied that fact. An answer now has the end of its piece's top span.
  Using that as an exact position moved servers out of their clients, whose own places are guesses. It now only decides on which side of the top's end the fragment ends.
- We first made an old list of answers again from its anchors. The rules for open calls have changed since 732badbd, so calls got other durations than steps had withdrawn. A test on that release's files showed it. The old ends are now kept as they are.
- The salvage took back old joins only for a region of which the ledger knew nothing. One that began from a checkpoint lost those calls with no mark, which `TestHistorySurvivesTheLossOfEtcd` showed.

## On top of 1672ed94

That release had meanwhile built more on the shard's memory and on the reserve: details in stamps, clients that foster a proxy's callee, and thinning. We took points 1 to 7, and rebuilt those three without any memory.
The structure (8) was left out, as its 19 MB a model only pays where ends are deleted (10). The reserve is now called the span index.

### Claims

The question was whether claims had to stay, since they join a late child with no key. Neither test that we expected to need them did. A third did: it thins each span index as soon as it is sealed, and 60 nested consumers then counted as 96.

| What replaces them when keys are thinned | Why |
|---|---|
| Each span index stores the ask of its model's fragments, and thinning keeps what the asks within reach name | During its own cut a region gets no asks from the center. We first meant to take them from the spool and the shipper's cache, but a delivered model leaves the one, and a new leader lacks the other |
| The newest two span indexes are thinned last | Most late spans come within a window |
| The keys of consumers outlast the first step | A consumer under a consumer is mostly the same message. Servers are too many for that |

What is still lost is marked, and is part of [Z7+](bugs/Z7+-thinned-keys-lose-some-calls.md). In return, a shard that restarts or forgets no longer loses any join.

### Details

A shard gave a server or a query its details only if it knew that a fragment waited for it. Now it cannot know, so all of them have details, in a form of 4 bytes. That is why the index is larger than the reserve was, where b28d206d's was smaller.
A server's fragment has them unless its parent is known to be remote. Finding the signs took 0.63 of the fitter's 5.5 CPU-s in the runs below, and 0.36 once they were cached by resource and by form.

An exact stamp has no room for a bucket where a coarse one keeps it, so stamps grew from 6 bytes to 8. Stored ones keep their meaning.

### Asks

b28d206d named a span within its trace by 16 bits. In a trace of 200,000 spans, 20,000 asked keys then brought 67,541 anchors, so a program that reuses one trace id could have filled the link with answers.
With 24 bits that is under 5% too many. An ask for 190,000 parents takes 1.2 MB, where one by key takes 0.6.

### What it gains and costs

One minute of one region in three, at 10,000 spans/s, seed 5, in one process. Before is 69d2c674. The times are of `Fitter.Add` on a busy machine, and include the new coding of values, so they do not show this change by itself.

| | Reference, before | After | Fleet, before | After |
|---|---|---|---|---|
| Links in the model, kB | 91 | 54 | 89 | 54 |
| The same if no span has flags | 91 | 119 | 89 | 117 |
| Keys in the region, bytes a span | 11.1 | 11.9 | 12.1 | 13.1 |
| After the first step of thinning | 3.9 | 4.6 | 5.6 | 6.5 |
| After the second | 0.54 | 0.75 | 3.2 | 3.7 |
| Fitting, ns a span, by run | 2,279; 2,226 | 2,094; 2,045 | 2,713; 2,767 | 2,437; 2,608 |

`BenchmarkReserve` searches an index of 30 million spans, or 351 MB. An ask that finds nothing takes 38 ms, and twelve take 87. One that finds 190,000 parents takes 0.69 s, or 1.5 s if it is by key, as those of 1672ed94's models are.

Two regions of real processes began on 1672ed94, with the messy workload. The center was upgraded, one region was upgraded while its link was cut, and then an edge and the center were killed. None of 32,116 cut calls was missing.

### An independent test

A model that had not written this sent random traces to two regions of real processes, with windows of 5 s, and compared calls, failures, requests served and exported shapes with its own count. Between 15% and half of the spans came up to four windows late.
The traces had calls with and without client spans, two layers of servers, nested consumers, and in one run about 80,000 spans each. It killed edges and the center, cut links, added dropped keys, and upgraded one region of two from 1672ed94.

All of that was exact, but for thinned or deleted keys ([Z7+](bugs/Z7+-thinned-keys-lose-some-calls.md)) and for Zipkin's shared ids when half of the spans were late. There, 14 to 21 of 1,200 traces had a span under the wrong parent, against 12 to 21 with 1672ed94, all in marked windows.

It led to three changes that the figures above lack: [W300](bugs/W300-upgraded-region-cannot-thin.md), [W301](bugs/W301-too-many-keys-for-a-file.md) and [W302](bugs/W302-keys-of-lone-spans-grew.md). [W134](bugs/W134-servers-keys-shorten-the-spool.md) has a smaller coding of the links.

### Tests that went

| Test | What guards its rule |
|---|---|
| `TestMemoryKeepsTheNewestPiecesInItsBytes` | Nothing needs to: a shard has no such memory. `TestLateChildrenOfPiecesThatLookAlikeKeepTheirOwnParents` shows that late children find their parents |
| `TestAReusedTraceIDCostsLittle` in `stitch` | The test of that name in `model`, which bounds the answers for such a trace |
