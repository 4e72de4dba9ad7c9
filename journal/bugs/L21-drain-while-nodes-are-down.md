# L21: `drain` asks for fewer copies while other nodes are down

**Status:** open. It is what the fix of L20 left.

**Found by** an independent test of that fix, run by a model.

**How it shows.** With two replacements stopped, `drain` said at once that a node may go, which left one running holder. No loss was shown.

**Cause.** `dependents` asks for no more copies than there are live members.

**Tests.** None. It was seen once, on real processes.
