# D51: a full node's refusals starved the commit that would free its disk

**Status:** fixed.

**Found by** the project's own [drill on small disks](../drills.md), run by a model.

**How it showed.** Three edges with full disks took no span for 100 s, and yet used all of their cores. The window's commit took 102 s, where others took 4 to 30.

**Cause.** A node that refuses reads each request first, [to find resends](C7-horizon-runs-in-push-back.md). That was rationed only under a quota, and a region that takes nothing has none. Intake outranks the shards and the merge.
So the senders' retries, 800 a second at each node, got the core. A pause for the pace had no ration either.

**Fix.** The ration also holds while a sealed window waits for its commit.

**Cost.** In a flood, a resend is then taken only by chance until the commit is made. If commits are over 5 minutes late, the horizon stands still, as before.

**Tests.** `TestAFullNodeReadsFewRequestsWhileACommitIsDue` in `test/sim`, which failed before.
