# H26: in an incident, a few traces mixed their tenants

**Status:** fixed. No release had it.

**Found by** a model, which used b28d206d as an operator would.

**How it showed.** Two services of one region always agree on `tenant.id`. In an export of an incident's windows they differed in 14 and in 28 of 18,000 traces, with no flag. Calm windows had none.

**Cause.** In an incident the tenant is counted together with a value of the span's own that is a cause, such as a slow carrier. The center then gives each span a tuple that has its tree's tenant and is due in its band of duration.
It did so greedily. The last spans of a tenant found that their band had had its quota of the tuples that were left for them, and took another tenant's.

**Fix.** A span's shared values now come before the quota. Spans with the same shared values then swap tuples, along a path from a band with too many of the cause to one with too few, until the quotas hold too (`values/quotas.go`).
The search is bounded by 16 steps for each span of the class. Past that, a few of the cause's spans have a duration of another band, and the edges of its p99 are still mended.

**Tests.** In `internal/model/values`, `TestNoTraceMixesTenantsInAnIncident` failed in 4 of its 12 cases, with 2 to 4 of 3,000 traces. `TestASlowCarrierKeepsItsDurationsBesideTenants` fails without the swaps.
