# W503: slim and whole spans of one process were taken for two processes

**Status:** fixed, before any release had it.

**Found by** an independent test on real processes, with the tier forced for chosen windows and steady traffic.

**How it showed.** 1,200 random small traces were each sent in two parts, one of them slim. In 33 a request became nested, and 23 of those had no flag. Sent all slim or all counted, none differed.

**Cause.** A server span that begins after the one above it has ended is a request of its own only if both are in one process. A shard compared the numbers of their resources, and a slim resource has its own.

**Fix.** `Resource.Process` is the hash of the attributes alone, and shards compare that.

**Tests.** `TestSlimAndWholeSpansAreOfOneProcess` in `internal/model`.
