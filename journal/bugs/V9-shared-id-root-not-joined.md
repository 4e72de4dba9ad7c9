# V9: a server that shares its client's id and has no parent is not joined

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 50 calls across regions showed as none, and as 100 traces.

**Cause.** Such a span is taken for Zipkin's only if it has tags and no scope. Otherwise it looks like any root that sets no span flags, and its client like any call to an outside peer.

**What failed.** We had every such root ship its key. For the reference load without span flags, a model of 30,200 traces grew from 1.10 to 1.46 MB, which is 18 MB a minute at the full rate.
The center would also keep about 100 bytes a trace, and so less history, for all who use older SDKs ([D45](D45-root-clients-keys.md)). That is worse than this bug. A cheaper way needs the center to tell regions which services share ids.

Later we tried the other side, and had every unanswered client without span flags ship its key. With the flags taken off the fleet workload, the links of a minute at 10,000 spans/s grew from 0.12 to 1.68 MB.
That is about 80 MB a minute at the full rate, twice a model's whole budget. For the reference load they grew to 0.20 MB.

To learn which services share ids would not mend the windows before that was known. Those need asks that follow from answers, and the center takes a window's ask to be final.

A mark was weighed too. The two ends look like a root beside a call to an outside address, which is plain traffic of any SDK without span flags, so it would mark answers that are right.

**Tests.** `remainders/shared_id_root_not_joined` in `test/cases`.
