# G50+: Grafana before 13.2.2 draws a TraceQL line across a gap

**Status:** open. It is what the fix of [G50](G50-gaps-look-like-traffic-in-grafana.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it would show.** The line joins the points on both sides, unless the panel is set to disconnect values. The legend still names the gap.

**Cause.** Those versions ignore the answer's `step`.

**Tests.** None. The tests do not run Grafana.
