# W23: late children lie outside their parents, and bursts move in large traces

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** About 9% of late children did, against a gate of 3%. Failures in a trace of 18,000 spans moved by 15 s or more.

**Cause.** A late child went under a tree that only looked like its own, whose inner spans had other durations. A tree of over 16,384 spans kept no times, as coding the order of siblings took time by the square of their number.

**Fix.** [Late children](../late-children.md) are joined by key. That left 6% of late leaves starting before their parents, as rounding moves a timed span towards its parent's end. A child that this explains now stays inside.
The order of siblings is coded with a Fenwick tree, to the same bytes, and a timed tree may have 1,048,576 spans. Large trees are not counted among the slowest, so they take no other tree's times.

**Cost.** The model is version 6.

**Tests.** `TestHoweverATraceIsCutAChildHasItsParentsTenantAndLiesWithinIt` and `TestABurstInALargeTraceStaysWhereItWas` in `internal/model/regen`; `readers/cut_children_stick_out` and `readers/burst_in_large_trace` in `test/cases`.
