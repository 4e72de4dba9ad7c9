# H35: a slight skew was taken to undo a far one

**Status:** fixed

**Found by** a model, on a fresh seed of a large run with two regions. Earlier large runs had one region, and earlier runs with two were small enough that every tree was timed.

**How it showed.** `tracefold fidelity --workload messy --seed 33311 --regions 2 --rate 70000 --services 400 --no-profiles` missed the gate on bursts, at 14 s against 5, with no flag.
Seven of one operation's 55 spans were regenerated at the start of their window, up to 55 s early. The build from before [H25](H25-aims-miss-a-timing-gate.md) was fixed missed it too, at 14.7 s.

**Cause.** The caller's clock was 66 s behind, and its callee was in another region. Regeneration undoes a far skew at the next call that seems off the other way, since few clocks are far off.
In the callee's dealt tree, a server lay under a millisecond before its client. It was taken for that next call, and moved by 66 s.

**Fix.** Since version 5 of the model, a tree with a far skew is timed. So a span within a dealt piece that is less than 134 ms off now stays where it is.
A region with over 15.7 million spans in skewed or cut trees does not time them all. Its far skews are then known only as a path's average, which may be under that bound.

**Tests.** `TestASlightSkewDoesNotUndoAFarOneAcrossACut` in `internal/model/regen`.
