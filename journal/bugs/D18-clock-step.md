# D18: a clock step harms a region for four times its length

**Status:** fixed, wherever a step can be told from a sleep.

**Found by** a model's reading of this journal ([marks-on-evidence](../marks-on-evidence.md)).

**How it showed.** The clocks were an hour ahead for 30 s. Four minutes later a span's window was still marked as down.

**Cause.** The step was believed after 10 s, and the region's time never goes back: it runs at three quarters speed until the clocks catch up.

**Fix.** The center tells its clock in each answer to a heartbeat. If most voters' clocks jump ahead and the center's shows that no time was skipped, the region does not follow them.
Each cut records by how much they are ahead, so that outlasts the leader, the link and a power loss. Without the center's word, the leader doubts a jump for a fortieth of its length, from 10 s to 90 s.

**Cost.** About 40 bytes a heartbeat. Nodes take data for 15 s without a cut, so after a real jump or a sleep of over 10 minutes the region refuses for a while, 75 s after one of an hour or more.
If a region and the center were both behind, and only the region's clocks are put right, it stays with the center until that is too.

**What cannot be mended.** If the center's clock jumps too, or it does not answer, every reading is the same as after a sleep of that length. After a sleep the region must follow within
three minutes, so it follows then too. The windows that it skips and seals early are marked, and their counts stay exact. That is so as well for voters that start with wrong clocks, which saw no jump.

**Tests.** In `test/sim`: `TestARegionRecoversFromALongClockStepWithinThreeMinutes`, which failed before, and `TestAClockStepThatTheCenterDeniesIsNotFollowed`.
The four tests of a jump that must be doubted or followed each run with a center that denies it, that steps too, that is cut off and that is down.
Where it denies the jump, two of them expect the opposite of what they did: the region keeps its time, and spans with the wrong clocks count on arrival.
