# D18: a clock step harms a region for four times its length

**Status:** open.

**Found by** a model's reading of this journal ([marks-on-evidence](../marks-on-evidence.md)).

**How it shows.** The clocks are an hour ahead for 30 s. Four minutes later a span's window is still marked as down.

**Cause.** The step is believed after 10 s, and the region's time never goes back: it runs at three quarters speed until the clocks catch up.

**Tests.** Expected to fail: `TestARegionRecoversFromAClockStepWithinThreeMinutes` in `test/sim`.
