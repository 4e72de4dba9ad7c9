# I28: By value passed for exact when a seal had cut all the requests of a filter

**Status:** fixed. It is [I26](I26-by-value-filtered.md) by another trigger.

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** 40 of 1,040 requests timed out with 504, and their inner server spans, which had the tenant, ended two windows later. Filtered by 504, the page said that no such spans have a tenant. Unfiltered, it showed 80 errors for 40. Neither had a notice.

**Cause.** A model does not know that a span is nested in one of another model. Up to a 20th of the service's requests were forgiven that, whatever the filter took, and whether or not they failed.

**The first fix** took the 20th of the requests that were counted, and of those that failed. Counts could then still be off by 5% with no notice: 1,010 requests, of which a seal had cut 10, passed for exact as 1,020.

**Fix.** The allowance is gone. A region's counts are exact only if the joins found no nested span beyond those that its models know of (`doubtCutRequests` in `query/requestvalues.go`).
The joins give the number of such spans but not their values, so the page can only say so.

**Cost.** A busy service with nested server spans gets the notice whenever a seal cuts one of its requests, even under a filter that leaves that request out. Other services are not touched.

**Tests.** `TestAFewCutRequestsMakeValuesInexact` in `internal/center`. Its case without a filter used to demand that the counts pass for exact.
