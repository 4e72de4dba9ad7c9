# D140: searches of real traces wait while the link is idle

**Status:** open.

**Found by** a run with twelve regions, made by a model.

**How it shows.** A call that needs two seconds of the link took 44 s, so searches say that regions did not answer in time.

**Likely cause.** Such calls have 3% of the link until a model is confirmed, even while the center only applies it.

**Tests.** `TestTheLaneHasTheLinkWhileTheCenterAppliesAModel` in `internal/link`.
