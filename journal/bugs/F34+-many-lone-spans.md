# F34+: past a budget, spans that are alone in their region got other tenants

**Status:** fixed. It is what the fix of [F34](F34-lone-spans-lose-their-tenant.md) left.

**Found by** a model, while it made that fix.

**How it showed.** It took a key that no trace has twice in one region, and over 65,536 values of such keys on one shard in a window. The later spans then got another tenant than their caller or callee, with no flag.

**Cause.** A shard cannot know which of those keys go with the trace, so it keeps their values as guesses wherever a trace may be cut. All guesses had one small allowance, and nothing noticed when a guess was missing.

**Fix.** It has three parts.

- The top of a fragment and an unanswered call have an allowance of 524,288 guesses for each shard and window, and lone roots have their own of 65,536. Quiet services get as much again of each.
- A key whose row decides its value, whose values never recur, or that measures something takes no guess.
- A table says which of its keys a shard could not test. When regeneration joins two pieces that both have such a key, and one of them got its value by chance and the two differ, it marks the child with `tracefold.coarsened`.

**Why a mark remains.** A lone root is nearly always a health check or a cached answer. Nothing in it says that it has a child in another region, and a region may have nothing but lone roots, so their values cannot all be kept.
Only the center sees both ends. The mark is therefore on the joined span alone, and not on its window or service.

**What failed.** We flagged a service when a guess found no room (7801546b). An independent test, run by a model, then found a service flagged in every window for 200,000 calls a minute to a third party, though it had lost nothing.
To flag lone roots was worse still: health checks flagged 5 of the reference workload's 400 services, and 92 of the messy one's.
b28d206d took up to 32 keys of lone spans for shared, with no allowance. That left out lone roots, and the calls of larger trees.

**Tests.** In `internal/model/regen`, `TestManySpansThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged` and `TestManyRootsThatAreAloneInTheirRegionKeepTheirTenantsOrAreFlagged` failed before.
`TestManySpansThatAreAloneInTheirRegionCostOthersNothing`, `TestManyCallsToAThirdPartyAreNotFlagged`, `TestManyCallsFromAThirdPartyAreNotFlagged` and `TestAMissingGuessIsNotMarkedIfOnlyOneEndHasItsKey` bound the mark.
