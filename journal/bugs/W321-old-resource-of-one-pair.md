# W321: an old model's pods mixed if some resource was a single pair

**Status:** fixed. No release had it.

**Found by** an independent test of the readers of old models, run by a model, which compared random workloads with 1672ed94.

**How it showed.** One service had only a tenant in its resource, and others had that key on their spans. Read by the new code, a model of version 6 gave a quarter of all children another pod than their parent, with no flag.

**Cause.** A trait is a hash without its key, and a resource of one pair has that pair's hash. The reader took the one for the other, and then the rest of its family too.

**Fix.** A trait is a resource only if the span's own service has that resource. A family counts as both until one of its values can be only one of the two.

**Test.** `TestAResourceOfOnePairIsToldFromThatPair` in `internal/model/legacy` failed before, in 380 of 400 traces.
