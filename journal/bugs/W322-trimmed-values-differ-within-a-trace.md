# W322: values that are not kept with their trace can differ within it

**Status:** open.

**Found by** a model's test of shared values, against a count of its own.

**How it shows.** A regenerated child can have another zone than its parent if a short link has trimmed their pods. It can have another value of a key that goes with the trace if its service has dozens of keys. Neither has a flag.
1672ed94 has both. [The journal](../shared-values.md) has the figures: the first has become rarer, and the second more common, at 376 children of 6,647 against 272.

**What was tried.** [W320](W320-kept-tenants-among-trimmed-ones.md) keeps the tenants that are not trimmed with their traces. Nothing was tried for these two.

**Tests.** None yet that is expected to fail.
