# E18: a dropped `sampling.threshold` stayed in spooled models

**Status:** fixed. It was left by the fix of [E2](E2-drop-keys-paths.md).

**Found by** an independent test of the fix of E15, run by a model.

**How it showed.** A span's trace state had `th:abc`, and the key was dropped while its model was in the spool. The center served it.

**Cause.** That dimension was blanked only if the service had the key as an attribute, and a trace state is none.

**Fix.** It counts as a dimension with one source (`HasOneSource`), so its name is enough.

**Tests.** `TestAModelLosesADroppedSamplingThreshold` in `internal/model`, which failed before.
