# G35: in a cut, a service with late spans fell to zero with no warning

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is the dip of [G9](G9-graphs-dip.md) by another trigger, and 2a0b32d has it too.

**How it showed.** A steady service's spans came 17 s late. Once its cut region was overdue, PromQL and Jaeger's Monitor drew `40 40 40 32 0 0 0`, and warned only of the windows after those.

**Cause.** An overdue region holds no graph back, so its lateness was not worked out at all.

**Fix.** It is worked out for every region, and such windows have the warning that they wait for late spans (`findFilled` in `prom/present.go`).

**Considered.** To leave those points out would take back what a range of delivered windows is promised. So the dip is still drawn, with its reason.

**Cost.** A query near an overdue region's last window reads its last models' counts, as it does for any other.

**Tests.** `TestAGraphWarnsOfLateSpansThoughItsRegionIsOverdue` in `internal/center/prom`, which failed before.
