# D780: each attempt at a commit put another copy of an edge's slots on its disk

**Status:** fixed. No release had it.

**Found by** reading the fix of [D700](D700-slots-merged-twice.md), and then a test.

**How it showed.** An edge that was short of memory had 0.7, 1.4, 2.2 and 2.9 MB of scratch files after one to four attempts at the same window. Only the commit freed them, so one that kept failing could have used up the room that intake needs. It was not seen in a process.

**Cause.** A slot had one scratch file for its whole window, and each merge of the slot added to it.

**Fix.** A slot gets a new file whenever it is put on the disk, and its earlier one is deleted.

**Tests.** `TestAnOwnerThatIsShortOfMemoryKeepsItsSlotsOnTheDisk` in `edge/merge`.
