# W42: a looping trace regenerates in pieces

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** A trace that repeats one chain of services can regenerate in pieces, with no mark, if one of them is late.
About 250 of 300 such traces were whole.

**Likely cause.** `regen/claims.go` gives a late child a look-alike parent that may lie under it, and the cycle is then broken. Joining by key, as for W22, should fix it.

**Tests.** `readers/loop_breaks_into_pieces` in `test/cases`.
