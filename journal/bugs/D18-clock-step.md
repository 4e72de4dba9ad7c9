# D18: a clock step harms a region for four times its length

**Status:** partly fixed.

**Found by** a model's reading of this journal ([marks-on-evidence](../marks-on-evidence.md)).

**How it showed.** The clocks were an hour ahead for 30 s. Four minutes later a span's window was still marked as down.

**Cause.** The step was believed after 10 s, and the region's time never goes back: it runs at three quarters speed until the clocks catch up.

**Fix.** The leader doubts a jump ahead of the region's time for a fortieth of its length, from 10 s to 90 s. So a large step that is soon undone costs only a short outage.

**Cost.** Nodes take data for 15 s without a cut. So after a real jump or a sleep of over 10 minutes the region refuses for a while, 75 s after one of an hour or more.

**What is left.** A step that outlasts the doubt is still followed. The center then holds the skipped windows as down, and nothing can take a committed window back.
A longer doubt would make data over three minutes old. To go on cutting by the old time would count the spans of machines that really slept in the wrong windows.

**Tests.** `TestARegionRecoversFromAClockStepWithinThreeMinutes`, `TestClocksThatStayAheadAreFollowedWithinThreeMinutes` and `TestUndoingAStepBackRefusesNothing` in `test/sim`.
Expected to fail, there too: `TestARegionRecoversFromALongClockStepWithinThreeMinutes`.
