# F34+: past a budget, spans that are alone in their region get other tenants

**Status:** partly fixed. It is what the fix of [F34](F34-lone-spans-lose-their-tenant.md) left. One busy service no longer harms quiet ones, but it still loses its own tenants.

**Found by** a model, while it made that fix.

**How it showed.** It takes a key that no trace has twice in one region, and over 65,536 values of such keys on one shard in a window. There was no flag, and 287 of a quiet service's 300 traces mixed their tenants because of a busy one.

**Cause.** The shard cannot know which of those keys go with the trace, and to keep them all would [cost every service its traits](../late-children.md#traits-across-a-cut). Only the center sees both ends.

**What is fixed.** Services that have had under an eighth of the allowance share a second one.

**Cost.** A shard may keep twice as many guessed traits.

**What is left.** A service that finds no room mixes its tenants, with no flag. Eight or more busy services can also use up the second allowance.

**What failed.** We flagged a service when the top of a fragment or an unanswered call found no room for a key that had had two values in one row (7801546b). That was a regression, found by an independent test of the fix, run by a model.
A service that made 200,000 calls a minute to a third party with four addresses was flagged in every window, as were 100 of 100 of its traces, though it had lost nothing. So was one whose callers send no spans.
A shard cannot tell those from calls that another region answers, so the flag was undone. A right flag would have to come from the center, which knows whether a cut was joined and whether both ends have the key.
To flag lone roots was worse still: health checks, with their `user_agent.original`, flagged 5 of the reference workload's 400 services, and 92 of the messy one's.

**Tests.** In `internal/model/regen`, `TestManySpansThatAreAloneInTheirRegionCostOthersNothing` shows the fix. `TestManyCallsToAThirdPartyAreNotFlagged` and `TestManyCallsFromAThirdPartyAreNotFlagged` failed with the regression.
Expected to fail: `TestManySpansThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged` and `TestManyRootsThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged`.
