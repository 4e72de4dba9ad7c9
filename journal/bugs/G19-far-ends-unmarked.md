# G19: a call whose ends are far apart can be missing with no mark

**Status:** fixed. It was what was left of G1 and G2.

**Found by** reading those fixes.

**Cause.** A loss marked calls in its own time and one window on either side; a lagging consumer is further off. A roll-up of an earlier release does not say in which of its windows a key was added.

**Fix, for calls.** A loss also marks every window within 15 minutes that has a fragment with no parent. The keeper counts those, so a window whose fragments were all joined stays unmarked.
Windows that an earlier release joined have no such count.

`TestCallsWhoseEndsAreFarApart` in `internal/center/query` shows it.

**Fix, for roll-ups.** The windows' own sums are kept as long as their roll-up. A query by an added key compares the keys of an old roll-up with those of its windows, and reads the windows if they differ.
A new roll-up is not made of such an old one either. `TestAnOlderRollUpIsJudgedByTheKeysOfItsWindows` in `internal/center/ledger` fails without either half.

**Cost.** The first such query on a node reads the index of each window under an old roll-up that has added keys. It was not timed.

**What cannot be known.** In an old window during which only some edges had the key, the others' spans read as lacking it. Nothing that was stored tells them from spans without it.
