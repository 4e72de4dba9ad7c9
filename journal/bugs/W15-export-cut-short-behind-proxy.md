# W15: behind a proxy, an export that was cut short passed for a whole one

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** The center stopped during an export through a reverse proxy. `tracefold export` wrote 1,024 of 600,000 spans, and exited with 0.

**Cause.** Success was the absence of a failure: no error in the trailer, and no broken connection. nginx by default passes on no trailers, and speaks HTTP/1.0 to the center, in which a closed connection is the end of an answer.

**Fix.** The command asks for the result in a last line of the body, requires it, and leaves it out of what it writes. Other clients get that line only if they ask, since it is not OTLP.

**The same mistake elsewhere.** The other answers are one JSON document, one gzip file or one protobuf message. A client cannot parse the first two if they are cut short. The last now states its length.

**Cost.** The command needs a center of this release or a later one.

**Tests.** `TestAnExportThroughAProxyIsWholeOrFails` in `internal/center`, which failed before.
