# D46: a writer starts over again and again when all disks turn slow

**Status:** fixed.

**Found by** a model that repeated the tests ([K3](K3-tests-that-fail-now-and-then.md)).

**How it showed.** `TestDisksThatAreAllSlowAreWaitedFor` failed 3 runs of 14: an append took 4.6 s, and may take 4. The slowest appends were always the first, and took up to all five of their attempts.

**Cause.** The writer learned how slow the disks are only from a finished commit. Until then it took 150 ms for a stall, wrote the frames again on a spare, and doubled its patience.
Since A18 a commit is two syncs, so that took one more round.

**Fix.** A commit has stalled only once it has taken three times as long as its fastest holder. While none of three holders has answered, the writer waits for 2 s.
In 25 runs the slowest append took 2.65 s, at its first attempt.

**Cost.** If all three holders of a segment hang at once, the writer leaves them after 2 s, not 150 ms.

**Tests.** `TestDisksThatAreAllSlowAreWaitedFor`, unchanged, and `TestFramesAreWrittenOnceWhenAllDisksTurnSlow`, in `internal/edge/segment`.
