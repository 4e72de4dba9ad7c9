# Q30: chance can still misdate a quiet service's incident

**Status:** open. It is what the fixes of [Q22](Q22-quiet-service-first-level.md) and [Q28](Q28-a-ramp-can-be-two-changes.md) left.

**Found by** the tests of those fixes, written by a model.

**How it shows.** At 50 to 150 spans a window, 11 of 8,800 drawn incidents were missed, dated wrongly, split, or listed with a healthy region. 6 of 1,000 ramps were split.

**Cause.** A change is a statistical test on few requests, so some draws must fail it, and a lower bar would list more healthy services. A better test may make them rarer.

**Tests.** `TestChanceNeverHidesAQuietServicesIncident` in `internal/center/webui`, and `pages/ramp_is_many_changes` in `test/cases`.
