# W153: a wrapper counts beside its tries at another host of its domain

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** An SDK's span named `s3.example.com`, and its two tries `bucket.s3.example.com`. 40 calls counted as 60, with no mark. c298602d was right.

**Cause.** A request was its wrapper's only if it took most of that one's time, which no try does after a pause.

**Fix.** The same request need only end in the second half of its wrapper, in a shard and at a join. A token comes before its call.

**Tests.** "retries at a host in the wrapper's domain", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
