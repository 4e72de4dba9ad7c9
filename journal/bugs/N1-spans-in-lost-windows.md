# N1: spans that ended in a lost window never showed

**Status:** fixed.

**Found by** a model's review of the manual, which said of a lost window that "its late spans stay hidden too".

**How it showed.** A region was rebuilt with empty disks. A sender had queued 500 spans during the outage, as every Collector does, and sent them afterwards.
They were acknowledged and shipped, and none showed in any answer.

**Cause.** The windows of the outage have no model, so they are lost. The center hid everything in a lost window, so that a gap would not be drawn as low traffic.

**Fix.** A window without a model is listed as applied and incomplete as soon as another model has spans or profiles for it. Its mark says that its own model is lost, and why.
Only a window that has nothing at all is lost. The ledger derives this from its records (`center/ledger/lost.go`), so it also holds for stored history, and every interface gets it from there.
`tracefold_region_lost_windows` still counts every window without a model, so the alert on it fires as before.

| Option | Result |
|---|---|
| Only stop hiding the spans | 500 of 500 in the API, as the review found. But the window stays a gap, so PromQL and the charts leave it out, and an answer has counts from a window of which it says that it adds nothing |
| Show late spans, but keep a window lost if it has only early ones | Not built. It needs a second rule, and hides acknowledged spans |
| List the window as applied and incomplete | Chosen |

**What was not expected.** Stored roll-ups had been made without those spans, so an hour would have disagreed with its minutes. A roll-up now says that it has them.
An older one that covers such a window is passed over and made again.

**Cost.** Under load, the first and last windows of a gap nearly always get a few spans from their neighbours. They are now drawn as low traffic with a warning, as an outage is, and not as a gap.

**Tests.** `TestSpansThatWereQueuedDuringARebuildShowInTheirWindows` and `TestARollUpThatLacksALostWindowIsMadeAgain` in `internal/center/ledger`,
and `TestSpansThatWereQueuedInALostWindowAreDrawnWithAWarning` in `internal/center/prom`.
