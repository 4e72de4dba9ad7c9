# D64: a region stayed behind once the center's clock was nearly right

**Status:** fixed. It came with the fix of [D62](D62-center-blip.md), and was never released.

**Found by** an independent test of that fix, run by a model.

**How it showed.** All clocks were 300 s behind. The edges' were put right, and then the center's was stepped to 20 s from theirs. The region stayed 300 s behind.

**Cause.** The center agreed with the voters only within 15 s.

**Fix.** It agrees within three minutes, if that is under half the skew. It must still stay there.

**Cost.** A center whose clock is wrongly that near to wrong voters' for 10 to 90 s makes the region follow them.

**What is left** (by reading). Clocks that end further apart leave the region where it was, as nothing says which is right. The time starts again at a cut that does not hear the center.

**Tests.** `TestARegionFollowsItsVotersOnceTheCenterHasComeNearThem` in `test/sim`, which failed before.
