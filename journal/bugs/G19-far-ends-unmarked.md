# G19: a call whose ends are far apart can be missing with no mark

**Status:** open for roll-ups of earlier releases; calls are fixed. It is what is left of G1 and G2.

**Found by** reading those fixes.

**Cause.** A loss marked calls in its own time and one window on either side; a lagging consumer is further off. A roll-up of an earlier release does not say in which of its windows a key was added.

**Fix, for calls.** A loss also marks every window within 15 minutes that has a fragment with no parent. The keeper counts those, so a window whose fragments were all joined stays unmarked.
Windows that an earlier release joined have no such count.

`TestCallsWhoseEndsAreFarApart` in `internal/center/query` shows it.

**Tests.** None yet for the roll-ups.
