# W48: the service graph depends on which region delivers first

**Status:** fixed. [W80](W80-sums-depend-on-memory.md) is what it left.

**Found by** tracing a test that failed about once in 1,000 runs, `TestAClientWhoseServerLooksLikeAnyRootStillCounts`.

**How it shows.** A call that no span answers counts for a host, and not for the service of that name, if its window is summed before any of that service's. It stays so.
What the fixes of W8 and W9 left has the same cause: a call in sums that are made again is named anew, and a restart forgets a service that no stored window names.

**Cause.** Sums store whether a peer is a service, by what the center knows at that moment. The fix is to store the name, and to decide when the graph is read.

**A wrong guess.** We first thought that the test failed when the center knew the service too early. Delivering its first minute apart then passed 300 times, and printing the failed answers showed the opposite.
That test is about shared ids, so it now delivers its two minutes in order.

**Fix.** Every reader of calls looks up each host's name again, also in the windows of earlier releases. A call and its withdrawal get the same name, so joins still cancel. No format changed.

**Cost.** Every node that answers for the graph keeps the list of services. The first such query after a delivery reads the new part of it, for at most 2 s.

**Tests.** `TestTheGraphDoesNotDependOnWhichRegionDeliversFirst` in `internal/center`.
