# K1174: `check` took a stall of the Collectors for an outage of the region

**Status:** fixed.

**Found by** `TestRealCapturesInTwoRegionsWhileNodesAreKilledPausedAndCutOff` in CI, and traced by a model-run tester, who got the same words by stalling only a Collector's syncs.

**How it showed.** "No node took anything for 5 s, but it is not marked incomplete", for 35 windows in which the edges were well.

**Cause.** The load was sent to Collectors, which answer from their own queues, and those shared a stalled disk. `check` took whatever answered the load for the region.
So the rule was also blind: behind Collectors, a region that was down and unmarked would have passed.

**Fix.** `Config.ViaCollectors` names the records whose answers came from Collectors. They neither show an outage nor hide one. All other rules apply to them as before.
To leave it there would have dropped the rule from both tests of captures. So they now also send a light workload straight to the edges, by which outages are judged. The queues are in memory, like the other files of these tests.

**What else the test lacked.** It cut only the links between regions and the center, and sent only the captured traces. It now also cuts an edge of each region and a center node off from their peers, for which it needs root and a network of its own.
The captured profiles go straight to the edges meanwhile, since the shipped Collector has no pipeline for them.

**Tests.** The cases "an outage of only the Collectors" and "an outage that Collectors hide" in `internal/tools/check`.
