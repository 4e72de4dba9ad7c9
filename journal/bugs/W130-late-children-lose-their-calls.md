# W130: on a slow link, late children lost their calls

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes for late children, run by a model.

**How it showed.** 7,000 consumers came a window after their parents, with windows of 10 s and a link of 200 kbit/s. All counted from `(caller not seen)`, with a flag. Release c298602d joined them all.

**Cause.** The keys that [late children](../late-children.md) ship beside their claims were priced as part of their trees. That took the service down to the steps that give up the claims too.

**Fix.** They are now priced apart, and get only [what traits leave](../../docs/internals/model.md#coarsening) of the budget.

**Cost.** A service whose keys do not fit is flagged `values shared within a trace`, as its late children may be under another trace's parent. Offers and plans are version 5.

**Tests.** `TestLateChildrenGiveUpTheirKeysBeforeTheirClaims` in `internal/model/regen`.
