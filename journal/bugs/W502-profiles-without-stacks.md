# W502: a profile did not say that much of it had no stacks

**Status:** fixed, before any release had it.

**Found by** an independent test on real processes, with the tier forced for chosen windows and steady traffic.

**How it showed.** A function had 80% of a service's time. With the stacks of 60% of the profiles kept it read 47.5%, and with none 0. The only warning was that light functions may be missing.
Against such a baseline, an unchanged function could be named as the one that grew.

**Cause.** Profiles of which only the totals are kept share their flag with those that lost light stacks to fit the link.

**Fix.** If a service gave up stacks and over 1% of the time has none, every route says what share has any. No function is named as hot if over 5% of the baseline has none.

**Rejected.** Shares of just the time that has stacks would be right for the tier, and wrong for stacks that were pruned for being light. A model does not tell the two apart.

**Tests.** `TestAProfileSaysWhatShareOfItHasStacks` in `internal/center/query`, and `TestComparisonsClaimNoChangeForWhatWasOnlyCounted` in `internal/center/analysis`.
