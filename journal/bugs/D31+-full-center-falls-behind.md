# D31+: a full center with a dead node falls behind

**Status:** open. It is what the fix of [D31](D31-center-overfills.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** A simulated center of six at its limit confirms nothing more once three nodes are dead. With one of four dead, or two of five, it applies every window within its minute.

**Cause.** That of [D39](D39-small-center-of-three.md). Six nodes keep twice one node's limit, so two copies take four thirds of the limit on each of three. The disks lack that room, and no history expires for nodes that are only away.

The argument in D39 covers it. Six nodes with a limit of L keep 2 L, whose two copies need 4 L, and three disks have 3.75 L. So no center confirms for good.
One could last longer, by not repairing old files or by keeping less at all times. The first leaves history on one disk, and the second expires some at the upgrade.

**Tests.** `TestACenterAtItsLimitGoesOnWithoutTwoOfFiveNodes` in `internal/center`. Expected to fail: `TestACenterAtItsLimitGoesOnWithoutThreeOfSixNodes`.

**The argument, checked by another model.** It holds only for the present limit of 2 L, and for disks with less than 4/3 L of real room. By the same sums, six nodes that kept under 1.875 L would fit on three.
So this is a trade of history for availability, and no proof that a fix is impossible.

**With a [bucket](../bucket.md)** the bug is gone, as old files leave the disks without expiring. `TestACenterWithABucketConfirmsWhileItsLargeNodesAreDead` has the same disks and deaths, and keeps every model.
