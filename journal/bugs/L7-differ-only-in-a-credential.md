# L7: data that differs only in a blanked value counts as one

**Status:** fixed.

**Found by** an independent test of senders and the Collector, run by a model.

**How it showed.** 1 of 100 acknowledged spans counted, with no mark.

**Cause.** The hash that tells a span without ids, or a profile, from its resend was taken after blanking.

**Fix.** It is taken from what was sent, and so is the request's digest. [L15](L15-resend-across-upgrade.md) has what that needs at an upgrade.

**Tests.** `TestWhatDiffersOnlyInACredentialCountsApartAndOnce` in `internal/edge/shard`, and `senders/differ_only_in_a_credential` in `test/cases`.
`TestProfilesThatDifferOnlyInACredentialLoseItAndStayApart` replaces a test that asserted the bug.
