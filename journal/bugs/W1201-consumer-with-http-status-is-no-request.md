# W1201: a consumer span with an HTTP method or status is no request served

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** api.md, "Requests served": they are the server and consumer spans, except three listed kinds of nested ones. A root consumer span is none of those.

**How it showed.** Plain use, no fault. 100 root consumer spans (20 failed) state `http.request.method` and a status and no topic, as the handler of a webhook or a pushed task may. Each makes one HTTP call that takes most of its time. `operations?by=kind` has all 100 as `nested`, and `kind=served` has 0 requests and 0 errors, with no mark. The timeline lacks them too. In a counted window the same spans are requests, so the rate also jumps in a flood (that is how it was found: the same random traces to a flooded and a calm region).

**Runs.** 2 of 2. The control (no HTTP attributes on the consumer) passes.

**Cause.** `call.Of` gives a consumer a `Target` by `targetOf`, which is `Request` for any method, HTTP status or RPC status. `layers.judgeTransport` (internal/model/layers.go) tests only `l.target(outer)` ("as when it is a server"), not that the outer span is a client, and finds `call.Again`. `call.Of` turns that into `Polls` for a consumer. By reading, `rpc.grpc.status_code` on the consumer does the same.

**Tests.** `floods/consumer_with_http_status_is_no_request` is expected to fail.
