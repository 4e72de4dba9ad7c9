# D58: look-ups of real traces took a center past its memory

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It was left by [D56](D56-real-traces-not-counted.md).

**How it showed.** 16 look-ups at once of a trace of 60,001 spans took a center of 1 GiB to 1,505 MiB, and 32 to 2,322. All were answered with 422.

**Cause.** A look-up read and decoded the stored and the recalled copy before it counted for anything, and nothing bounded how many did so.
The node with the region's link also made a copy of the answer for each.

**Fix.** A look-up counts with all queries (`query.Held`): each stored block, each region's answer and each piece before it is read or decoded, and the spans that it keeps.
One that finds no room gives back all at once and is a 503, so the others finish. Small ones have another half of a query's limit. A region's answer is packed once for each trace.
The peaks were then 887 and 863 MiB, near the 896 up to which Go keeps garbage. With 128 first look-ups of eight traces of 30,001 spans, 1,765 became 907.

Turns, as searches have, would not do: a look-up waits 4.2 s for a silent region, so the next would miss its 5 s.

**Cost.** More look-ups at once get a 503. Of the 16, 13 did. Of 300 for a trace of 1,001 spans, while a region was cut off, 105 did, against 26.
A look-up counts for at most one query's limit, so that `format=protobuf` still gives a trace of any size. One such trace is bounded only by each region's 16 MiB.
The four searches that run at once still decode one trace each before they weigh it.

**Tests.** `TestLookUpsCountAsMemoryAndWaitForNoTurn` in `internal/span/exact`, and `TestSmallWorkIsHeldBesideLargeQueriesButNotWithoutEnd` in `internal/center/query`.
