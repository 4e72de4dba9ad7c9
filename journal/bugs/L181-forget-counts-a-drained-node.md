# L181: `forget` counted the copies of a node that had been told to go

**Status:** fixed.

**Found by** a model's reading of [the rule for when a node may go](../when-a-node-may-go.md).

**How it showed.** In a simulated group of four, `drain` said that one of a file's three holders may go. The other two were stopped before the fourth node had its copy, and `forget` agreed to both. The only copy was on the drained node, whose disk the operator may have emptied.

**Cause.** `forget` counts the copies of members that are away, as they may return. A drained node stays a member until it is forgotten too.

**Fix.** `forget` counts no copy on a draining member, as `drain` already did.

**Cost.** If a file's only other copy is on a draining node, `forget` refuses until a node that stays has fetched it.

**Tests.** `TestForgetCountsNoCopyOnANodeThatWasToldToGo` in `internal/node`.
