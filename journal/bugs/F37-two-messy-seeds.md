# F37: a messy seed misses the gate on spans after the root

**Status:** open.

After [F35](F35-fragments-end-after-the-root.md), nine of ten fresh seeds of `tracefold fidelity --workload messy --regions 2 --rate 70000 --services 400 --no-profiles` passed. Seed 44417 was off by 5.06 points on slow spans that end after the root, against a gate of 5, with no flag. We have not traced it.

Before that fix we also judged 24 exports of running clusters, at 5,000 spans/s. All 12 of the real captures passed. Eleven of 12 workloads passed every gate on spans, except that on pairs of values, which is meant for captures.
Messy seed 44533 missed exact edges by 0.0003% and shapes by 0.005%, in a window that was marked incomplete on an overloaded machine. That is not traced either. Spans with bad clocks were left out, and the gates on profiles were not judged.

**Tests.** None shows it.
