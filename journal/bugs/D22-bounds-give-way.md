# D22: the spool can pass its bound, and one window can stop a region

**Status:** partly fixed: only a model that is larger than the whole bound can pass it, if the link fails while it crosses.

It was also reported as V28, S13 and S14.

**Found by** a model's reading of this journal ([spool-bound](../spool-bound.md), [commit-check](../commit-check.md)).

**How it shows.** Many new operations take a spool of 4,096 bytes to 6,532.

**Cause.** Intake admits spans without knowing what their names and counts will take. A plain model that fails its check has nothing to fall back on.

**What we tried.** Each node took only as many operations in a window as fit its share of the spool's room, at 16 bytes each. The test below then passed. But the same spans in one request still made 6,532 bytes,
as a request is taken whole or could never be taken. And with a sound link and a bound of 64 KiB, ten times what they need, it refused 30 requests of 40: intake cannot know that the link is about to be cut, nor how names will compress. We did not keep it.

**Fix,** first made on b28d206d. The leader knows a model's exact size before it commits. If that does not fit, it puts off the commit and pushes back. The window's data stays in its segments, whose room was set aside before it was acknowledged.
When the center has taken enough, the window is merged again, and the windows behind it follow.

We had turned that down before, for its two costs, and they are real. Segments are far larger than their model, so the disks stay fuller than if the bound gave way, though within their budget.
And a cut each second piles up in etcd for as long as the link is down. We took it because it applies only where the bound would otherwise be passed, and every way of refusing earlier also refuses when the link is sound.
In the simulation, a region that had waited for 40 minutes, through a crash of its leader, was fresh a minute after the link came back. A wait of days was not run.

**What is left.** A model that is larger than the whole bound could never go. So it is committed when the spool is empty and the center answers, and it stays in the spool if the link fails before it is confirmed.
An answer of up to 6 s before used to be enough, so a link that had failed already could let it in. The leader now waits for one that comes after the model is made.
The commit cannot be taken back, as the center may have the model; and to ship a model before its commit would let two leaders deliver two.
A new leader lifts the push-back until it has merged the window itself, so the segments take a few seconds more of data. A plain model that fails its check still stops the region, since the only other course is to drop acknowledged data.

**Tests.** `TestTheSmallestSpoolKeepsItsBound` in `test/sim`, which failed before, `TestAModelThatIsLargerThanTheSpoolStaysOutWhenTheLinkFailsAtItsSeal`, likewise, and `TestCountsThatDoNotFitTheSpoolWaitInTheirSegments`.
Expected to fail: `TestAModelThatIsLargerThanTheSpoolLeavesItWhenTheLinkFailsAfterItsCommit`.
No test shows the window that fails even plainly, as no such input is known.
