# L180: an edge that had missed its voter's replacement passed `/readyz`

**Status:** fixed.

**Found by** an independent test of [the rule for when a node may go](../when-a-node-may-go.md), run by a model.

**How it showed.** The only voter of a region of two was replaced with the link cut, while the other edge was paused for 6 s. Both passed `/readyz` as it woke, so it was replaced next. 1,070 of 1,630 spans were lost.

**Cause.** A new voter is ready at once, so safety rests on the others. They stop being ready only when they learn that the group has forgotten them. Until then an edge goes by its leader's last word, for 15 s, or by its last attempt to store.

**Fix.** A node beside a lone voter fails `/readyz` once its lease may have run out. That takes 4 s, and a voter with an empty disk listens for as long before it serves.
The check reads the clock, since a process that wakes can answer a request before its timers fire.

**Options.** Asking etcd at each probe, or applying the rule to every group, would take all edges out of their balancer during a slow election, in which they still take data. A group with more voters keeps etcd's data when one is replaced.

**Cost.** While a lone voter is away, the other edges fail `/readyz` after 4 s, and not after 15 s.

**Tests.** `TestAnEdgeThatMissedItsVotersReplacementIsNotReady` in `test`.
