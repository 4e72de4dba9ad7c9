# W203++: gRPC calls under an HTTP stream vanish from the requests served

**Status:** open. No fix has been tried.

**Found by** a model-run tester who tried suspected losses on real processes, on 0ab53f81.

**How bad.** A wrong answer with no mark. Plain use is enough: one process serves both protocols, and a client calls it with the context of an open stream.

**How it showed.** A client opens `GET /events`, and makes 20 gRPC calls under it, of which 4 fail. `operations?kind=served` has **13 requests and 2 errors, for 21 and 4**, and no mark.
`edges` has 13 calls and 2 failures too, but with the doubt `sent-differs`. Its exact count `received` is right.

**The promise.** Only a second span of one request is nested (`api.md`). W203+ is called fixed, and the README does not list what it left.

**Cause.** `askForTwoThings` in `internal/model/layers.go` compares no procedure with a path, so `repeats` takes the first eight calls for layers of the stream.
The spans do tell: each states `rpc.system=grpc`, which JSON-RPC does not, and has its own client and 1% of the stream's time.

**Runs.** `grpc_under_http_stream_vanishes`. It showed in 4 runs of 4. The control passes.

**Tests.** `leads/grpc_under_http_stream_vanishes` is expected to fail.
