# B14: an old log opens a changed group

**Status:** open. It is B4 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to voters, run by a model.

**How it shows.** Voter 1 crashed last, and the others restarted and carried on. It was then made the only voter, and the nodes were started 10 s apart. 650 and 1,030 acknowledged spans were lost, marked, though the other disks were intact.

**Cause.** By reading: `coord/former.go` takes the flag `Outlived` for proof that nothing came later. Waiting for the former voters should mend this and G17.

**Tests.** Expected to fail: the script `voters/cut_off_voter_outlives` in `test/cases`.
