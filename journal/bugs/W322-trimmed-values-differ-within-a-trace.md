# W322: values that are not kept with their trace can differ within it

**Status:** partly fixed: a key that goes with the trace is kept among many others, after a shard's first window.

**Found by** a model's test of shared values, against a count of its own.

**How it shows.** A regenerated child can have another zone than its parent if a short link has trimmed their pods. It can have another value of a key that goes with the trace if its service has dozens of keys. Neither has a flag.
1672ed94 has both. [The journal](../shared-values.md) has the figures: the first has become rarer, and the second more common, at 376 children of 6,647 against 272.

**Fix of the second.** A service's table has columns for 61 keys, and only a key with a column can follow the trees. The most used ones got them. Now those that the trees have for most of their uses come first.
With a tenant as the least used of 71 keys, 0.6% of the children had their parent's before, and all do now. A service with up to 61 keys has the same table as before.
A shard says that the trees have a key only when it first meets a set of keys in a window. In its first window it has learnt nothing by then, so that window still has 0.6%.

**Tried for the first, and not kept.** A tree has only a hash of a whole resource, so it cannot say which zone a trimmed pod had. We had that hash choose among the table's resources that have a placeholder.
The children with their parent's zone rose from 48% to 91%, which still misses 99%, since the counts of each zone must stay exact. The choice also knows nothing of durations, so it would work against a zone that is slow. A fix needs the trees to keep a second hash, of what trimming leaves.

**Tests.** `TestSpansOfAServiceWithManyKeysKeepTheirParentsTenant` in `internal/model/values`. Expected to fail, there: `TestSpansWhosePodsAreTrimmedKeepTheirParentsZone` and `TestSpansWithManyKeysKeepTheirParentsTenantInAShardsFirstWindow`.
