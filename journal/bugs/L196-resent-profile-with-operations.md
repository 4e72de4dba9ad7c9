# L196: a profile with operations counts twice if it is resent after an upgrade

**Status:** fixed, before any release kept operations in profiles.

**Found by** the model that added operations, and confirmed by an independent test, run by a model.

**How it showed.** One pprof with the label `span_name` had one digest in 1672ed94 and another here. A region knows a request by its digest for two days, after its fingerprints have gone.

**Cause.** A profile's fingerprint leaves operations out, but a request's digest covers the whole record, which now has them.

**Fix.** Intake also works out the digest without operations. That takes a second reading of the profile, so it is done only if the profile ended over a minute ago. The digest of c298602d leaves them out too.

**Considered.** To leave operations out of every digest would need the second reading for each profile that has them, for good.

**A second cause.** A profile of over 262,144 nodes is pruned as it is read, and the fingerprint covers what is left. With operations other branches were left. On real processes, such a profile counted twice though it was resent at once after the upgrade.
It is now cut back to the branches that it would keep without operations. To store it without them was simpler, but would have cost the largest services their operations for good.

**Tests.** `TestAProfileWithOperationsHasTheDigestThat1672ed94Stored` in `internal/edge/intake` has the digest that 1672ed94 gave when the test was run there. This code gave another before the fix.
`TestOperationsDoNotChangeTheFingerprintOfAProfileThatIsPruned` in `internal/model/stacks` failed before.
