# E2: dropped keys left by other paths

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With `drop_keys: [service.version]`, a profile's version label was stored and served. A key that was added during a link cut still left in the waiting sample, and in spooled models.

**Cause.** Only the parser of spans had the keys. The waiting sample is mirrored between nodes, so it outlives a rolling restart.

**Fix.** Profiles lose their version label (`Meta.Without`), and the shipper scrubs the sample as it collects it. It also rewrites each spooled model as it sends it (`model.Without`).
Values become placeholders, so rows and pieces keep their numbers, and the spool, its chain and its reserves do not change. The delivery's heading has the hash of what was sent.

A model does not say which label gave a profile its version, nor which keys a service had if it gave up its attributes. Whatever a dropped key may have fed there goes too.

**What is left.** A late child whose parent's row was rewritten is [W196](W196-late-child-of-a-rewritten-row.md). Models that the first release spooled were left out at first ([E13](E13-old-spool-keeps-dropped-keys.md)).

**Cost.** One more walk of the sample, and of each model's words, if any key is dropped. A model that has such a key is decoded and coded again, and loses its traits.

**Tests.** `TestADroppedKeyIsNoProfilesVersion` in `internal/edge/intake`, and `TestAKeyThatIsDroppedDuringACutStaysOutOfTheWaitingSample` in `internal/span/exact`; the case `operator/drop_keys_profile`. `TestAKeyThatIsDroppedDuringACutStaysInItsRegion` in `test/sim` failed before, and `TestAModelWithoutSomeKeysKeepsAllElse` and `TestAModelThatGaveUpItsAttributesLosesWhatAKeyMayHaveFed` are in `internal/model`. `TestLargeModelsCrossWithoutADroppedKey` is in `internal/link`.
