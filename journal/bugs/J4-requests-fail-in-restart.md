# J4: some requests fail in a rolling restart

**Status:** partly fixed: a node that waits to join gives a retry hint. The failures in a rolling restart, and with idle connections, are open.

**Found by** a model's reading of this journal ([intake-admission](../intake-admission.md)), and a later test.

**How it shows.** One run in four had 69 resets. With 1,024 descriptors and 2,048 idle connections, a healthy sender lost one request of 60. None of these was acknowledged.

**Cause.** `node/waiting.go` sets no `Retry-After`. The rest is unexplained.

**Tests.** None shows what is open. `TestANodeThatWaitsToJoinSaysWhenToRetry` in `internal/node` shows the hint.
