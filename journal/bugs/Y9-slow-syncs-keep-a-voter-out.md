# Y9: with slow syncs, a restarted voter does not rejoin

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** With syncs that took 200 ms longer, it was not ready after 100 s.

**Likely cause.** The check of the quorum allows only 500 ms.

**Tests.** `slow/slow_syncs_keep_a_voter_out` in `test/cases`.
