# W42: a looping trace regenerates in pieces

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** A trace that repeats one chain of services can regenerate in pieces, with no mark, if one of them is late.
About 250 of 300 such traces were whole.

**Cause.** A late child got a parent that only looked like its own, and might lie under it. The cycle was then broken.

**Fix.** [Late children](../late-children.md) are joined by key.

**Tests.** `TestALoopWithALateServiceIsWhole` in `internal/model/regen`; `readers/loop_breaks_into_pieces` in `test/cases`.
