# W190: a request counted twice if its second server span began after the client had gone

**Status:** fixed.

**Found by** a model, which tried a lead from an independent test.

**How it showed.** An HTTP library ends its span when the connection closes, and a framework begins its own under it later. 60 requests counted as 120, with no mark.

**Cause.** Since [W3](W3-requests-vanish-as-nested.md), any server that began after the one above it had ended was taken for another request with a leaked context.

**Fix.** It stays nested if both state one method, their paths do not differ, and no server above it is of its library. A leak brings a library's span under one of its own.

**Wrong at first.** A missing parent was taken for the caller's. It may be that library's span, so leaked requests were lost across a cut. The first server must now be known to be the first.

**A regression, since fixed.** An independent test of the center, run by a model, found that 21 requests with 5 errors counted as one with none. They were a socket's messages that repeat its method and path, or requests under the leaked context of `GET /`.
The rule had no bound, and took the path `/` for none. Now the outer span must be no upgrade (101), and have no other server under it. The inner one must begin within half a second plus the outer one's duration.
The status 200 cannot rule an abort out, since a library may state its default. "a message that repeats its socket's method and path" and the renderings "under a leaked context" guard this.

**What is left.** The spans cannot tell one quick leaked request of the same method and path from a layer, nor a later layer from a request. If the first server is not known, or a cut parts the two spans, it is part of [W31](W31-layers-in-different-pieces.md).

**Tests.** "a framework's span that begins after its client has gone" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` failed before. "a context that leaks from a framework's span" and "messages after a socket's upgrade" guard the other side.
