# W51: after a rebuild, a rule's rate stayed several times too high

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes to rules and to `init`, run by a model.

**How it showed.** A region lost its disk, and a sender queued nine windows of a steady 20 spans a second. A rule's rate over twelve windows then read 110, 80, 65 and so on, for eleven windows.

**Cause.** Since the fix of V5, such windows stay lost, so a rate leaves out their time. A rule's rate still had their spans, so that it would see every span, and it kept them for its whole range.

**Fix.** It has those spans only while some are new since its last run. The same case now reads 110 and then 20. That one rise is part of [W53](W53-backlog-raises-long-rate.md).

**What we did not choose.** Counting those windows' time would remove the rise, but one late span would then make the rate dip, which was V5.

**Tests.** `TestTheSpansOfLostWindowsRaiseARulesRateForOneRun` in `internal/center/prom`, and `record/rule_jumps_after_rebuild` in `test/cases`. Both failed before.
