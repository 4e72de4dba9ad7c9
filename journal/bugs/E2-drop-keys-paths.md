# E2: dropped keys left by other paths

**Status:** open, for spooled models only.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With `drop_keys: [service.version]`, a profile's version label was stored and served. A key that was added during a link cut still left in the waiting sample, and in spooled models.

**Cause.** Only the parser of spans had the keys. The waiting sample is mirrored between nodes, so it outlives a rolling restart.

**Fix.** Profiles lose their version label (`Meta.Without`), and the shipper scrubs the sample as it collects it. **Models that were sealed before the key was added still have its values.** They are in a hash chain, their raw data may be gone, and a dimension's values are part of their rows, so no rewrite has been tried.

**Cost.** One more walk of the sample, if any key is dropped.

**Tests.** `TestADroppedKeyIsNoProfilesVersion` in `internal/edge/intake`, and `TestAKeyThatIsDroppedDuringACutStaysOutOfTheWaitingSample` in `internal/span/exact`; the case `operator/drop_keys_profile`. What is open shows in `TestAKeyThatIsDroppedDuringACutStaysInItsRegion` in `test/sim`.
