# D18+: voters that restarted with clocks ahead were followed

**Status:** fixed. It is what the fix of [D18](D18-clock-step.md) left. It was also reported as V19 and M19.

**Found by** a model's reading of the code and the documents.

**How it showed.** That held even while the center denied it. Recovery took four times the jump, or a rebuild.

**Cause.** Only the voters were asked how long the region had been off.

**Fix.** If they say that it was over three minutes, the leader waits up to 10 s for the center's clock. If that is over three minutes behind theirs, and not before the region's last cut, the region takes the center's time and records the rest as skew.
The earlier time is the safe one, since the region can still jump ahead once the center does.
Our first draft let the center vouch for that time, which left the end of a real outage unmarked when the center's clock was slow. Windows are now marked up to the voters' time of the start, while the clocks disagree.
With the link cut, nothing can tell wrong clocks from a long outage, and the voters are followed.

**Cost.** After an outage of over three minutes, a region whose link is cut starts up to 10 s later. If it is the center's clock that is over three minutes behind, the region runs behind with it until that is put right.

**Tests.** `TestVotersThatRestartWithClocksAheadAreNotFollowed` and `TestARegionThatStartsUnderASlowCenterClockCatchesUpWithIt` in `test/sim`.
