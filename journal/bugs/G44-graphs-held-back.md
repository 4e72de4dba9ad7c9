# G44: late spans held a graph back by up to 10 minutes

**Status:** fixed.

**How it showed.** A quarter of a service's spans came 8 minutes late. Its graph ended 9 to 10 minutes ago, with no warning, though every window was applied on time.
An incident in the timely three quarters was invisible for that long, and the promise of freshness is 180 s.

**Cause.** The fix of [G9](G9-graphs-dip.md) ends a graph at the last window that has 98% of its usual spans. Its only bound was how far back lateness is measured.

**Options.**

| | The graph's age, with spans 1 minute late | With spans 8 minutes late | Last points |
|---|---|---|---|
| Wait for whole windows, as before | 85 to 145 s | 505 to 565 s | Right |
| Never wait | 25 to 85 s | 25 to 85 s | Low for every service behind a tail sampler, which is G9 again |
| **Wait, but not past 180 s** | 85 to 145 s | Under 180 s | Right for usual lateness; otherwise low, with a warning |
| Scale filling windows by their usual share | 25 to 85 s | 25 to 85 s | Invented counts |

The ages are by arithmetic, for windows that are applied 25 s after their end.

**Fix** (`earliestEnd` in `center/prom/graph.go`). The bound depends only on the time, so a graph still never takes back a window, and all nodes agree.
It is applied to the graph's steps and not only to its windows. With steps that are not aligned to windows, the last point could otherwise be 239 s old.

**What stays.** An instant query of a counter, an offset or a subquery is still as of the last whole window, and `infos` says when that is.
A rule such as `x - x offset 1m` would otherwise never see the late spans. `rate` and `increase` in rules count by delivery, and were never held back.

**Cost.** The last points of a service that is over about 90 s late are low until their spans come.

**Tests.** `TestAGraphStaysFreshHoweverLateItsSpansAre` in `internal/center/prom` failed before. The test of rules has a case with spans 4 minutes late.
The audit now fails a graph that ends over 3 minutes before an applied window, in place of 10.
