# W132: guessed traits cost a service its known ones

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes for late children, run by a model.

**How it showed.** A service had 2,000 requests with tenants, and 20,000 lone spans with six other keys. `fit --budget 60kB` gave up all its traits and flagged all its spans. Release c298602d kept them in 22 kB.

**Cause.** A service kept all its traits or none, and those that a shard only [guessed](../late-children.md#traits-across-a-cut) took 53 kB.

**Fix.** The shard marks its guesses. They are now priced apart, and get only [what traits leave](../../docs/internals/model.md#coarsening) of the budget.

**Cost.** A service whose guesses do not fit is still flagged if those spans have keys for joins.

**Tests.** `TestGuessedTraitsTakeNoBytesFromKnownOnes` in `internal/model/regen`.
