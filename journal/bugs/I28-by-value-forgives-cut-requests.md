# I28: By value passed for exact when a seal had cut all the requests of a filter

**Status:** fixed. It is [I26](I26-by-value-filtered.md) by another trigger.

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** 40 of 1,040 requests timed out with 504, and their inner server spans, which had the tenant, ended two windows later. Filtered by 504, the page said that no such spans have a tenant. Unfiltered, it showed 80 errors for 40. Neither had a notice.

**Cause.** A model does not know that a span is nested in one of another model. Up to a 20th of the service's requests were forgiven that, whatever the filter took, and whether or not they failed.

**Fix.** The 20th is of the requests that were counted, and of those that failed (`doubtCutRequests` in `query/requestvalues.go`). The joins give the number of such spans but not their values, so the page can only say so.

**Cost.** A narrow filter on a service with nested server spans gets the notice more often, even if its own counts are right. Counts that are off by under a 20th still get none.

**Tests.** `TestAFewCutRequestsMakeValuesInexactWhereTheyMatter` in `internal/center`, which failed before.
