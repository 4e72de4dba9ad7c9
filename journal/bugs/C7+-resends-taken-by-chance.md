# C7+: in a flood, resends are taken only by chance while the horizon runs

**Status:** open. It is what the fix of [C7](C7-horizon-runs-in-push-back.md) left. It was also reported as D51+ and V7.

**Found by** a model's reading of the code and the documents.

**How it shows.** On small disks, a prompt retry can so count twice. Its window is marked.

**Cause.** In push-back, a resend is told by a sample of four spans.

**What to try.** Look up all of a refused request's spans, and take it if any is known. Its new spans then add fingerprints to disks that are full, so that needs a bound. Each look-up reads a block, so a late request of 400 spans would also cost a hundred times what it does now. This has not been tried.

**Tests.** `TestAResendAmongNewSpansIsTakenWhileTheDisksAreFull` in `test/sim` shows the refusal.
