# B15: a center whose files are damaged while it runs can go back on its answers

**Status:** open.

**Found by** `TestEveryFileOfARunningNodeDamaged`, in one full run of the tests of two.

**How it shows.** During the damage, one center gave 3,173 spans for a window that another had given with 3,188, unmarked. Some answers left out an applied window and showed no gap. The audit reported nothing against the final answers.

**Cause.** Not traced. A guess: a voter served old pages of its damaged database, as in B7. Whether 2416ff7 has it is not known.

**Tests.** None is marked. That test is unchanged, and fails when the bug shows: a mark would hide its other checks.
