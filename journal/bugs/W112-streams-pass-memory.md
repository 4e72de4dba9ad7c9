# W112: many streams of HTTP/2 took an edge past its memory

**Status:** fixed. The fix of [Y14](Y14-page-size-and-h2c-refused.md) had caused it.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** 500 connections with 250 slow uploads each took an edge with 1 GiB to 1,955 MiB.

**Cause.** A request holds memory before it is admitted and after it is refused. Over HTTP/1.1 its connection pays for that, but a connection of HTTP/2 has hundreds.

**Fix.** Past 4,096 open requests over HTTP/2, the next is pushed back at once, unread. The same load then peaked at 803 MiB.

**Wrong at first.** Only the refused requests were bounded. Over 100,000 then waited for the budget's lock, and the edge took 1,669 MiB.

**Tests.** `TestOnlySoManyStreamsAreKeptOpen` in `internal/edge/intake`.
