# D22: the spool can pass its bound, and one window can stop a region

It was also reported as V28, S13 and S14.

**Status:** open.

**Found by** a model's reading of this journal ([spool-bound](../spool-bound.md), [commit-check](../commit-check.md)).

**How it shows.** Many new operations take a spool of 4,096 bytes to 6,532.

**Cause.** Intake admits spans without knowing what their names and counts will take. A plain model that fails its check has nothing to fall back on.

**What we tried.** Each node took only as many operations in a window as fit its share of the spool's room, at 16 bytes each. The test below then passed. But the same spans in one request still made 6,532 bytes,
as a request is taken whole or could never be taken. And with a sound link and a bound of 64 KiB, ten times what they need, it refused 30 requests of 40: intake cannot know that the link is about to be cut, nor how names will compress. We did not keep it.

We also weighed holding the commit while the link is cut and the model does not fit. The spool's figure would then keep its bound, but the raw data, which is larger, would stay on the same disks,
and a cut each second would pile up in etcd for as long as the link is down. We did not build it. What is acknowledged must be kept somewhere, so the bound can only be kept by refusing, as above.

**Tests.** Expected to fail: `TestTheSmallestSpoolKeepsItsBound` in `test/sim`. No test shows the window that fails even plainly, as no such input is known.
