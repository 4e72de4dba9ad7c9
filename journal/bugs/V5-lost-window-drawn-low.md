# V5: one late span made a lost window show as applied

**Status:** fixed. M1 and S7 are other names for it.

**Found by** a comparison of the manual with earlier releases', and then shown on real processes, both by models.

**How it showed.** A window's model was lost, and 1 of its 1,000 spans came late. The window was listed as `applied`, a rate read 0.2/s for 200, and the manual's alert on `tracefold_window_state` stayed silent.

**Cause.** The fix of [N1](N1-spans-in-lost-windows.md). One list decided both which windows are gaps and which show their spans, so to show the spans it stopped calling the window lost.

**Fix.** Those are two questions. A window without a model is lost, and a gap, whatever else comes for it. Spans that come late or early for it count wherever spans are counted:
in the API, in exports, in `increase` and in counters. A rate leaves out a gap's time, so it now leaves out its spans too (`Filter.WithoutLost`), in PromQL and in the UI.
Without that, a sender's whole queue in a lost window would make the rates around it jump. A rule still sees those spans when they are delivered.

**What was not expected.** The first version kept a window lost even after its own model had turned up and counted. Two older tests showed that. Such a window is applied, and no longer counts in `tracefold_region_lost_windows`.

**Cost.** A rate over such a window cannot use the roll-ups that hold it.

**Tests.** `TestALostWindowStaysAGapWhenSpansComeLateForIt` in `internal/center/prom` and `TestLateSpansInALostWindowCountButChangeNoRate` in `internal/center/webui`. Both failed before.
The first replaces a test that asked for the low point. Four tests of the ledger expect the same counts as before, in a window that is lost. The audit lets a lost window hold spans that were sent for it, except in a graph.
