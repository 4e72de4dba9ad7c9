# W501: traces were cut without a word if another region only counted them

**Status:** fixed, before any release had it.

**Found by** an independent test on real processes, with the tier forced for chosen windows and steady traffic.

**How it showed.** `shop` in r1 called `bank` in r2. While r1 counted half its traces, an export of `bank` had 334 fragments in 640 traces and no warning. While r2 counted all, the traces of `shop` lacked `bank`, with no warning either.
The edge also got the doubts `sent-differs` and `sent-failed-more`. In turn, the calls of `bank` within r2 were marked though they lacked nothing.

**Cause.** The marks and the doubts looked only at the service that a query named, in the regions that it selected.

**Fix.** Trees and calls get the mark `other-end-counted`, with the other region's share, in the windows where the service has spans and its region has cut calls.
An edge is not judged if either of its ends was counted, and all other edges now are. A counted trace stands for lost keys of a callee, and no longer for a callee of unknown callers, which had marked every service's calls.

**What stays.** A counted span has no keys, so nothing says which traces crossed. The mark therefore also falls on a service whose traces stay in their region, if others there have cut calls.
The server spans in the other region count under `(caller not seen)`, with the mark.

**Tests.** `TestTracesThatGoOnInAnOverloadedRegionSayWhatShareItKept` and `TestCallsWithinARegionThatKeptAllAreNotMarked` in `internal/center/query`.
