# W93: one rare edge has more calls than `check` allows

**Status:** fixed.

**Found by** the benchmark that measured what the fixes cost, run by a model.

**How it showed.** In most runs, with no fault, `check` failed one of about 37,000 edges. It had 60 calls, where at most 48 were sent. Release c298602d passed.

**Cause.** The benchmark sends one region of twelve, so a trace can have a client whose server is not seen, beside a server of that service whose client is not seen. That looks like the proxy of [V3](V3-silent-proxy-doubles-calls.md).
Unlike lost spans it recurs, since it follows from the program, so it passed the threshold of [W66](W66-one-call-too-many.md). The shard ignored three things that tell the two apart.

| Ignored | Now |
|---|---|
| The spans named different procedures, as in all 27 pairs of this edge in five minutes of the load | Methods and procedures must agree. If paths differ, their last parts or the durations must |
| One client was given up to four servers | Only a repeat of the same operation can be a proxy's retry |
| The server began long before or after the client, which was put down to a clock | Not on a path with direct answers, if the client's own piece lacks its parent: the caller may be up there |

**How it was traced.** We fitted the load's traces in one process and printed each pair. At the full rate, 20 more paths of two seeds had three or more false pairs of one procedure. All were in pieces without a parent, and most were over 100 ms apart.

**Wrong guess.** The keys for late children had no part in it.

**Mended after an independent test of the fix, run by a model.** A retry after a try that was shed has another operation, so a failed first try or a like path will do too. Paths are compared decoded.

**Tests.** "another procedure, called from an unseen region", "the same procedure, called later from an unseen region" and "a lost client beside a call through a silent proxy", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
