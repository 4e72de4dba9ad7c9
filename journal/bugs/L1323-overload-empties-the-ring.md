# L1323: an overload of four minutes deleted a ring's earlier traces

**Status:** fixed. It came with the fix of [W1200](W1200-restart-forgets-an-overload.md), and no release had it.

**Found by** a model-run tester of that fix.

**How it showed.** After a flood in which some requests had `?token=` in a URL, 0 and 1 of 17 earlier traces were left.

**Cause.** We took an overload for one unbroken gap. But a request with a credential is kept whole even then, and each one started a file. At 16,384 files the oldest go, whatever their size.

**Fix.** A gap starts a file at most every 7.5 s. A restarted ring joins gaps that are under 15 s apart, so those within a file are still covered.

**Tests.** `TestAnOverloadThatKeepsSomeRequestsMakesFewFiles` in `internal/edge/ring`. The script is `queries/flood_with_credentials_empties_ring`.
