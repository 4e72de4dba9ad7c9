# W85: call trees take a poll for a request

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** 80 messages of 10 ms showed as 20 requests of 995 ms, under `receive` spans or with a leaked context.

**Cause.** A tree began at each span whose parent is in another service.

**Fix.** The trees of requests served begin where `model/call` says that a request does.

**Tests.** `TestCallTreesBeginAtTheRequestsServed` in `internal/center`.
