# W203+: requests under a stream still vanished

**Status:** fixed. [W203](W203-calls-under-a-stream.md) has what a cut leaves, which holds for these requests too.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** 20 `POST /orders` under an open `GET /events` to the same process counted as 12, with no cut and no mark. So did `CancelWatch` under `Watch`, and one method's name in two RPC services.

**Cause.** W203's exception compared only `rpc.method`, and took any suffix for the same method.

**Fix.** The rule that two server spans are layers of one request is narrower. With different clients, they are two requests if they state different HTTP methods or paths, or different procedures. A procedure includes its service, and a suffix counts only from a dot or a slash.

**What cannot be known.** One span may state only a path and the other only a procedure. That is a gRPC call under an HTTP stream, but also one request of JSON-RPC, so it is judged as before.

**Tests.** The three renderings of `underAStream`, in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, failed before.
