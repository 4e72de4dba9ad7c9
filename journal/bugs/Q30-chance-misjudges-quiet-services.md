# Q30: chance can still misdate a quiet service's incident

**Status:** open. It is what the fixes of [Q22](Q22-quiet-service-first-level.md) and [Q28](Q28-a-ramp-can-be-two-changes.md) left.

**Found by** the tests of those fixes, written by a model.

**How it shows.** At 50 to 150 spans a window, 11 of 8,800 drawn incidents were missed, dated wrongly, split, or listed with a healthy region. 6 of 1,000 ramps were split.
It is worse with fewer requests or a short history. At 25 spans a window, 38 of 2,200 are misjudged, and at 5 about 3 in 100. A step from 10% to 30% errors at 100 requests a window, after only four usual windows, is still missed after six windows in 16% of draws, and after ten in 1%.

**Cause.** A change is a statistical test on few requests, so some draws must fail it, and a lower bar would list more healthy services.

**Tried.** A share's noise is now taken from its run too, and not only from the usual windows. That step had been missed in 59% and 47% of draws, and 52 of the 2,200 had been misjudged. It cost up to 70% more false alarms among services whose requests fail in bursts, so the bar cannot go much lower. [The journal](../comparing-with-the-others.md) has the figures.

**Tests.** `TestChanceNeverHidesAQuietServicesIncident` in `internal/center/analysis`, and `pages/ramp_is_many_changes` in `test/cases`. `TestChanceSeldomHidesAStepInAYoungServicesErrors` guards what was gained.
