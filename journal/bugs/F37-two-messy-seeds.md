# F37: a messy seed missed the gate on spans after the root

**Status:** fixed. No release had this run's miss.

**Found by** ten fresh seeds of `tracefold fidelity --workload messy --regions 2 --rate 70000 --services 400 --no-profiles` at b28d206d, after [F35](F35-fragments-end-after-the-root.md).

**How it showed.** Seed 44417 was off by 5.06 points on slow spans that end after the root, against a gate of 5, with no flag.

**Cause.** We listed the worst operation's slow spans with all their ancestors, real and regenerated. Its clock has milliseconds, so 208 of them tie, and one trace has up to ten. All were in timed trees, and two traces made the whole difference.
In one, eight queries had ended 0.5 ms before the root, and regenerated 0.3 ms after it. A timed span may be moved by up to 1 ms at each level, as long as it stays on its side of its top's end. But these were in a fragment, whose top is not the root.

**Fix.** In a fragment, a span is moved by at most 0.25 ms against the top, over all levels. The run is now 2.42 points off, in another operation.

**Cost.** That run's trees grew from 8.7 and 8.9 MB to 8.7 and 9.0.

**What cannot be known.** No region sees both pieces, so a span that ends within about a quarter of a millisecond of a root in another piece can still fall on either side.
The other trace was under a host whose clock was 30 s off, where the root's piece had rounded the caller by 1.3 ms. That is not changed.

**Wrong at first.** We expected the aims of shared causes, as in [H25](H25-aims-miss-a-timing-gate.md). No dealt tree was involved.

**Not traced.** Of 24 exports of running clusters at b28d206d, one (messy, seed 44533) missed exact edges by 0.0003%, in a window that was marked incomplete on an overloaded machine.

**Tests.** `TestASpanOfAFragmentStaysJustBeforeTheRootsEnd` in `internal/model/regen`, in which 164 of 300 traces were wrong before.
