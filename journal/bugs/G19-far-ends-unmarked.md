# G19: a call whose ends are far apart can be missing with no mark

**Status:** open. It is what is left of G1 and G2.

**Found by** reading those fixes.

**Cause.** A loss marks calls in its own time and one window on either side; a lagging consumer is further off. A roll-up of an earlier release does not say in which of its windows a key was added.

**Tests.** None yet.
