# D63: a client that read steadily was cut off

**Status:** fixed. It came with the fix of [D60](D60-stalled-readers-hold-memory.md), and was never released.

**Found by** an independent test of that fix, run by a model.

**How it showed.** A Jaeger answer of 9.8 MB that was read at 16 to 32 kB/s ended at 3.9 MB, under status 200.

**Cause.** Each write had 30 s, but Linux wakes a blocked writer only once about a third of its 4 MiB buffer is free.

**Fix.** A write has 30 s more for each 256 KiB before it, up to the five minutes of an export (`writeAll` in `api/stream.go`).

**Cost.** A stalled client usually holds its answer's bytes for five minutes.

**Tests.** `TestAClientThatReadsSteadilyGetsItsWholeAnswer` in `internal/center/api`, which failed before.
