# Y8: after a cut has healed, one death takes the region down

**Status:** open.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it shows.** 20 s after the cut, the two edges that were left elected no leader, and refused all data for 10 to 30 s.

**Likely cause.** Raft's connections are still in TCP's backoff, and `status` sees only leases.

**Tests.** `record/death_after_healed_cut` in `test/cases`.
