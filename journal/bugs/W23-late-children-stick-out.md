# W23: late children lie outside their parents, and bursts move in large traces

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** About 9% of late children did, against a gate of 3%. Failures in a trace of 18,000 spans moved by 15 s or more.

**Likely cause.** The pieces of a cut trace are timed apart, and a tree of over 16,384 spans keeps no times.

**Tests.** `readers/cut_children_stick_out` and `readers/burst_in_large_trace` in `test/cases`.
