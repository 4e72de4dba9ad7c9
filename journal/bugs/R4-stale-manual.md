# R4: the manual is stale, or disagrees with itself

**Status:** open. It was also reported as M4, M13, M23 and M26.

**Found by** a model's reading of the code and the documents.

**How it shows.** `faults.md` says that the spans which only a third voter has are not counted after another's device goes back, and `coordination.md` says that they are. The sizes of models and disks were measured on different releases.

**The part that is fixed.** The sentences on the scrub, dropped keys, look-ups by id, a certificate's life, rows and the number of voters now follow the code.

**Tests.** None. Only a reading shows it.
