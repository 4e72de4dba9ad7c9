# D50: a region fell behind while jumped clocks were slewed back

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It came with the fix of [D18](D18-clock-step.md).

**How it showed.** All edges' clocks jumped 20 minutes ahead, and were then slewed back at chrony's greatest rate. After 22 minutes data was 196 s old, with no mark.

**Cause.** The known skew changed only at a step, so what was slewed was taken off twice.

**Fix.** While a region with a known skew is over a second behind the center, the skew shrinks by up to half of the time that passes (`skew` in `leader/step.go`).

**Considered.** Setting it by the center's clock at once would skip time, and mark a window, whenever that clock is a few seconds ahead.

**Cost.** While its own clocks were wrong, a region drifted to a center's clock that was ahead, which became [D54](D54-center-clock-drags-region.md).

**Tests.** `TestARegionKeepsItsTimeWhileJumpedClocksAreSlewedBack` in `test/sim`, which failed before.
