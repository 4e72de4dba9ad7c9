# W16: the center gives `cloud.region` a meaning of its own

**Status:** open.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it shows.** Two values that senders gave were exported as `r1`. A search by that tag found 0 of 12 traces, with no warning.

**Likely cause.** Regeneration overwrites the attribute, and Jaeger's search makes the tag a filter of regions.

**Tests.** `field/cloud_region_replaced` and `field/target_region_is_known` in `test/cases`.
