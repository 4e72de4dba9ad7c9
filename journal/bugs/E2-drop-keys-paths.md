# E2: dropped keys left by other paths

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With `drop_keys: [service.version]`, a profile's version label was stored and served. A key that was added during a link cut still left in the waiting sample, and in spooled models.

**Cause.** Only the parser of spans had the keys. The waiting sample is mirrored between nodes, so it outlives a rolling restart.

**Fix.** Profiles lose their version label (`Meta.Without`), and the shipper scrubs the sample as it collects it. It also rewrites each spooled model as it sends it (`model.Without`).
Values become placeholders, so rows and pieces keep their numbers, and the spool, its chain and its reserves do not change. The delivery's heading has the hash of what was sent.

**What is left.** A model of the first release goes as it is. So does a profile's version if only another label than `service.version` is dropped, and a dimension's value if its service's attributes were coarsened away and other keys feed it too:
the model does not say where those came from. A late child whose parent's row was rewritten may stay a fragment.

**Cost.** One more walk of the sample, and of each model's words, if any key is dropped. A model that has such a key is decoded and coded again, and loses its traits.

**Tests.** `TestADroppedKeyIsNoProfilesVersion` in `internal/edge/intake`, and `TestAKeyThatIsDroppedDuringACutStaysOutOfTheWaitingSample` in `internal/span/exact`; the case `operator/drop_keys_profile`. `TestAKeyThatIsDroppedDuringACutStaysInItsRegion` in `test/sim` failed before, and `TestAModelWithoutSomeKeysKeepsAllElse` is in `internal/model`. `TestLargeModelsCrossWithoutADroppedKey` is in `internal/link`.
