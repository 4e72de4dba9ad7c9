# W16: the center gives `cloud.region` a meaning of its own

**Status:** fixed.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it showed.** Two values that senders gave were exported as `r1`. A search by that tag found 0 of 12 traces, with no warning.

**Cause.** Regeneration overwrote the attribute, and Jaeger's search and the UI's made the tag a filter of regions.

**Fix.** Regenerated resources have the edges' region in `tracefold.region`, and in `cloud.region` only if they came without one. A search by `cloud.region` takes the region of that name, as the manual had promised, and any span with the attribute.

**Wrong at first.** The tag became an ordinary one, so another region's cut turned an empty search of a healthy region into a 404. `TestJaegerShowsNoFallWhenARegionIsCut` caught that. Other regions' gaps are now only warnings.

**Cost.** Such a search reads every region's models. Each exported resource has one more attribute.

**Changed tests.** `TestOTLPMarksSpansAndRestoresTheirParts` expected the overwriting. The audit and the stand-in center of `check` now name a region by `tracefold.region`.

**Tests.** `TestASendersCloudRegionIsKeptAndFound` in `internal/center` failed before. The first to show it were `field/cloud_region_replaced` and `field/target_region_is_known` in `test/cases`.
