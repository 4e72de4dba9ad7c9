# D801: a failure that began in a flood paged late, and a slow edge was not spared

**Status:** open.

**Found by** [the independent check](../independent-check.md#three-runs-after-the-last-change), which a model ran, with the seed 57777 at 52d6cf2c.

**How it shows.** A service's error rate went from 1% to 70% while its region was pushing back. The center posted the change to Alertmanager after 463 s, where the other two runs took 103 and 159.
Later in that run, an edge that had a fiftieth of its time for almost two minutes was not spared. No count was wrong.

**Cause.** Not known. The page came as the third complete window was applied, so windows that are marked as incomplete may not be judged. The edge had just been restarted, and may have had no partitions to fall behind on.

**Tests.** None. `test/drills/mix.py --seed 57777` reports both, and does not fail on them.
