# R4: the manual is stale, or disagrees with itself

**Status:** open. It was also reported as M4, M13, M23 and M26.

**Found by** a model's reading of the code and the documents.

**How it shows.** It does on the scrub (`coordination.md`), dropped keys (`real-traces.md`), look-ups (`model.md`), a third voter's spans (`faults.md`), the disks that full load needs, a model's size, a certificate's life and the number of voters.

**Tests.** None. Only a reading shows it.
