# C7+: in a flood, resends are taken only by chance while the horizon runs

**Status:** partly fixed. It is what the fix of [C7](C7-horizon-runs-in-push-back.md) left. It was also reported as D51+ and V7.

**Found by** a model's reading of the code and the documents.

**How it shows.** On small disks, a prompt retry can so count twice. Its window is marked. A resend of the very same request is also found by its [digest](../request-digests.md), while that is kept.

**Cause.** In push-back, a resend was told by half of four spans, which were the same at each try. So one that was batched with mostly new spans was never taken.

**Fix.** Two of the four are drawn anew at each try, and one known span is enough. The new spans that come with it go onto disks that are full, so they may fill only a 32nd of a node's reserve in each horizon.

**Cost.** No more look-ups than before. A full disk can take about a tenth of its reserve more, with three copies, and more than that with very large spans.

**What is left.** Resends past that bound, those that are too small a part of their batch to be drawn in time, and those in a flood that has used up the tenth of a node's cores for finding them.

**What was not done.** To look up all of a refused request's spans reads a block for each, which is a hundred times the cost for 400 spans, when the region is overloaded already.

**Why no fix can exist.** A region whose disks are full of recent fingerprints can take nothing until it forgets some. To forget none that a waiting sender holds, it must know all spans of every request that it refuses, and a flood can bring more of those than its cores can decode.
To take each request that has one known span instead lets a sender fill the disks by repeating that span, which the second test below forbids. So the region must either forget, and mark the window, or refuse all data for as long as the flood lasts.
[Keeping a window's fingerprints on disk](../window-on-disk.md) saves memory, and changes nothing here.

**Tests.** In `test/sim`, `TestAResendAmongNewSpansIsTakenWhileTheDisksAreFull` failed before, and `TestASenderThatRepeatsOneSpanCannotOverfillTheDisks` has the bound. Expected to fail: `TestManyResendsAmongNewSpansAreTakenWhileTheDisksAreFull`.
