# D18: a clock step harms a region for four times its length

**Status:** fixed.

**Found by** a model's reading of this journal ([marks-on-evidence](../marks-on-evidence.md)).

**How it showed.** The clocks were an hour ahead for 30 s. Four minutes later a span's window was still marked as down.
After the first fix it still showed whenever the link was cut or the center was down, and the step lasted over 90 s.

**Cause.** The step was believed, and the region's time never goes back: it runs at three quarters speed until the clocks catch up.

**The first fix** had the center tell its clock in each answer to a heartbeat. A jump that the center denied was not followed, and any other was doubted for a fortieth of its length, from 10 s to 90 s.
We took it that nothing more could be done, since without the center a jump reads just like a sleep. That overlooked the boot clock, and that a region can keep its time and mark its doubt.
Eight more fixes followed, each for a case in which the denial was missing or wrong.

**Fix.** No jump is followed, ahead or back, unless the center's clock has made it too. A sleep that the boot clock shows is no jump. [The design](../region-time.md) has the rule, the other options and what is left.

**Cost.** While the center cannot be asked, windows are marked as down for as long as the jump is large, though they have their spans.
A sleep that the boot clock does not count is followed only once the link is back. Nothing is added to the path of a span.

**Tests.** In `test/sim`, `TestWithTheLinkCutNoJumpIsFollowedAndNothingIsRefused` and `TestARegionRecoversFromALongClockStepWithinThreeMinutes` failed before.
`TestASleepThatOnlyTheCenterCanConfirmIsMarkedAndThenFollowed` covers the doubt. The simulations of the eight later fixes are unchanged.
Two tests expected a jump to be followed with no center, and now expect the opposite. The tests of a sleep now advance the boot clock where the center cannot confirm it.
