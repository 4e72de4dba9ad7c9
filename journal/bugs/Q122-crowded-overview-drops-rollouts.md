# Q122: an overview of more than 24 changes left out bad rollouts

**Status:** fixed.

**Found by** scripted traffic on real processes, run by a model.

**How it showed.** Of about 45 services in trouble, five with a bad rollout were not listed, though their own pages had the change. Nor was one whose largest tenant failed. Other bad deploys were listed without their version.

**Cause.** After the first 24, the overview kept only the changes that stand without being judged again. A value's change does not once the value is on half of the requests, and it had already replaced the change of its whole service.

**Fix.** After the first 24, the overview also works out the changes that are not yet clear, and those that began with a new version. It tells the latter from the windows that it has already read.
With 100 services failing in 12 regions and no deploy, the first answer took 4.5 s of CPU and the next 2.6 s, against 4.7 and 3.0 s before (`-bench OverviewInAnOutage/100`, once each, on a busy machine).
It takes longer if many of those services were just deployed, which was not measured. A value with only tentative evidence is still listed only among the first 24.

**Tests.** `TestACrowdedOverviewListsEachCause` in `internal/center/analysis` failed before.
