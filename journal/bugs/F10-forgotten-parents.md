# F10: a shard forgets parents

**Status:** open.

**Found by** an independent test of the model under stress, run by a model; also a model's reading of this journal ([stitching](../stitching.md)).

**How it shows.** None of 300 steps was joined to its job after the shard had taken 600,000 other fragments.

**Cause.** What a shard remembers is dropped by number, and is lost with the shard (`model/stitch/memory.go`). Nothing marks that.

**Tests.** Expected to fail: the script `stress/forgotten_parents` in `test/cases`. No test shows restarts, moves, folding and the limits across regions.
