# E10+: withdrawn voters can run a group of their own

**Status:** open. It is what the fix of [E10](E10-two-withdrawn-voters.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it would show.** If most voters are withdrawn and never get the list, they still trust each other, and serve from the data that they have. No node that has the list talks to them.

**Cause.** A node learns of a withdrawal only from that list.

**Tests.** None. A node that has been told nothing cannot act differently, so a test could only ask for a new design, such as certificates that soon expire.
