# W22: regenerated children get another tenant's request

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** Over 90% of late children did, and with 1,000 tenants 4% of all spans. Nothing was flagged.

**Cause.** There were three. A late child's parent was any tree of the same shape and time. A key was a trait only once a shard had seen it twice in one piece ([F34](F34-lone-spans-lose-their-tenant.md)). And a value of which intake kept only a digest, as for a tenant's first uses among many, was no trait.

**Fix.** A late child also ships its parent's key, and regeneration goes by that. A digest is a trait if its key's values recur. [Late children](../late-children.md) has the design and its costs.

**Tests.** `TestHoweverATraceIsCutAChildHasItsParentsTenantAndLiesWithinIt` and `TestAChildHasItsParentsTenantAmongMany` in `internal/model/regen`; `readers/late_child_of_other_tenant` and `readers/many_tenants_mix` in `test/cases`.
