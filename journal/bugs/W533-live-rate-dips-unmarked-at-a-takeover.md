# W533: the live rate at a receiver dipped at a takeover, and every sample said that it was complete

**Status:** fixed. No release had it.

**Found by** an independent test of alerting on real processes, run by a model.

**How it showed.** The sending node was paused under a steady 15 requests a second. A rate over 15 s at Prometheus fell to 7.3, while `tracefold_live_complete` was 1 throughout.

**Cause.** The next node begins at the present tick. It cannot know which earlier ones the last node sent, so they have no samples, not even of the gauge.

**Fix.** The first tick after the counters begin again has a gauge of 0. The reference says how to guard a rule, and how to notice that nothing is sent.

**Tests.** `TestLiveCountsArriveAndAMissingTickIsNoZero` in `internal/center/notify/remotewrite`.
