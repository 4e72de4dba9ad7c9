# F34+: past a budget, spans that are alone in their region get other tenants

**Status:** open. It is what the fix of [F34](F34-lone-spans-lose-their-tenant.md) left.

**Found by** a model, while it made that fix.

**How it shows.** It takes a key that no trace has twice in one region, and over 65,536 values of such keys on one shard in a window. There is no flag.

**Cause.** The shard cannot know which of those keys go with the trace, and to keep them all would [cost every service its traits](../late-children.md#traits-across-a-cut). Only the center sees both ends.

**Tests.** `TestManySpansThatAreAloneInTheirRegionKeepTheirTenants` in `internal/model/regen`.
