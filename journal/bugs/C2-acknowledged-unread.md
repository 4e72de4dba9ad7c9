# C2: malformed requests got 200 and were not counted

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** JSON with spans inside `resource` or `scope`, a second zlib stream, and HTTP/1.0 with chunks each got 200, and their spans were passed over.

**Cause.** Three readers each stopped early and called that the end. Unknown JSON fields were searched for spans in only three messages. zlib read one stream. Go's parser drops `Transfer-Encoding` from HTTP/1.0, which leaves an empty body.

**Fix.** Unknown fields are searched at every depth. zlib reads until its input ends. A POST that states no length is refused, which also covers HTTP/1.1 with a body and no `Content-Length`.

**Cost.** An empty POST needs `Content-Length: 0`.

**Considered, or wrong at first.** Within a span, any `spanId` in an unknown field is too wide a sign, since references to other spans have one. A start time is the sign there.

**Found in the fix,** by an independent test of it, run by a model. A push in JSON still got 200 with its profile in an unknown field. `TestPushedProfilesInTheWrongPlaceAreRefused` shows that it is now refused.

**Tests.** `TestSpansInTheWrongPlaceAreRefused`, `TestEveryStreamOfABodyCounts` and `TestABodyOfUnstatedLengthIsRefused` in `internal/edge/intake`; the case `clients/acknowledged_unread`.
