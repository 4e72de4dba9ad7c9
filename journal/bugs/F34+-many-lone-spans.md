# F34+: past a budget, spans that are alone in their region get other tenants

**Status:** partly fixed. It is what the fix of [F34](F34-lone-spans-lose-their-tenant.md) left, and now holds only for lone roots that are no calls.

**Found by** a model, while it made that fix.

**How it showed.** It takes a key that no trace has twice in one region, and over 65,536 values of such keys on one shard in a window. There was no flag, and 287 of a quiet service's 300 traces mixed their tenants because of a busy one.

**Cause.** The shard cannot know which of those keys go with the trace, and to keep them all would [cost every service its traits](../late-children.md#traits-across-a-cut). Only the center sees both ends.

**Fix.** Services that have had under an eighth of the allowance share a second one. A service is flagged with `values shared within a trace` when the top of a fragment or an unanswered call finds no room for such a key, if that key has had two values in one row.

**Cost.** A busy service whose callers send no spans to its region is flagged even if none of its keys goes with the trace, which its shard cannot know. A shard may keep twice as many guessed traits.

**What is left.** A root with no children is not flagged, though its child may be in another region. We tried that: health checks, with their `user_agent.original`, then flagged 5 of the reference workload's 400 services, and 92 of the messy one's.

**Tests.** In `internal/model/regen`, `TestManySpansThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged` failed before. Expected to fail: `TestManyRootsThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged`.
