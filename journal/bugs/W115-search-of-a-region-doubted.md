# W115: a search by `cloud.region` warned of other regions' exceptions

**Status:** fixed. The fix of [W16](W16-cloud-region-overwritten.md) had caused it.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** A search by `cloud.region=r1` said that the model does not keep every value of that key, if the service's spans in r2 had any event. Release c298602d gives no warning.

**Cause.** A key that a service has on no span or resource is looked for on all its events, and the center adds this one only as it regenerates.

**Fix.** It counts as a key of every resource.

**Cost.** Events of a program's own still bring the warning, as they may have the attribute. A search by `tracefold.region` has none.

**Tests.** `TestASearchOfOneRegionDoesNotDoubtAnothersExceptions` in `internal/center` failed before.
