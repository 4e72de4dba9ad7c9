# D140: searches of real traces wait while the link is idle

**Status:** fixed.

**Found by** a run with twelve regions, made by a model.

**How it shows.** A call that needs two seconds of the link took 44 s, so searches say that regions did not answer in time.

**Cause.** Such calls had 3% of the link until a model was confirmed, even while the center only applied it.

**Fix.** A model holds the link only while its bytes are being sent, and for a second after.

**Tests.** `TestTheLaneHasTheLinkWhileTheCenterAppliesAModel` in `internal/link`.
