# J4: some requests fail in a rolling restart

**Status:** open.

**Found by** a model's reading of this journal ([intake-admission](../intake-admission.md)), and a later test.

**How it shows.** One run in four had 69 resets. With 1,024 descriptors and 2,048 idle connections, a healthy sender lost one request of 60. None of these was acknowledged.

**Cause.** `node/waiting.go` sets no `Retry-After`. The rest is unexplained.

**Tests.** Expected to fail: `TestANodeThatWaitsToJoinSaysWhenToRetry` in `internal/node`. No test shows the restart and the descriptors.
