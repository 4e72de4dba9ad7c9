# W351: an edge that steadily received more than was sent had no doubt in a short range

**Status:** fixed. No release had it.

**Found by** a model's reading of the rule, in an independent test of the [exact counts](../exact-counts.md).

**How it showed.** A proxy that sends no spans retried every second call. Each window had 20 sent, 30 received and 30 calls, and none had a doubt.

**Cause.** The range's servers were compared with the clients of the range and of the window on each side. In steady traffic, one window then needed over three servers for each client, and five windows over 1.5.

**Fix.** Like is compared with like. The servers must exceed the clients in the range, and also in the wider range. A burst that straddles the range's border passes the second test. The wider range is read only for the services that failed the first.

**Tests.** `TestSteadyRetriesOfAProxyAreMarkedInEveryWindow` in `internal/center`.
