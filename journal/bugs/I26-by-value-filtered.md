# I26: By value lost an inner span's value under a filter, and passed for exact

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is what the fix of [I25](I25-by-value-inner-spans.md) missed.

**How it showed.** Outer server spans had the status code, and inner ones the tenant and the route. Filtered by 429 or by the outer operation, the page said that no such spans have a tenant. Split by the route, all requests were under no value.

**Cause.** The filter was applied to the inner spans too, though it chooses a request by its outer one. A dimension was read from the sums of requests served, which have only the outer span's.

**Fix.** The model's shapes say which inner spans are under an outer one that the filter takes (`query/innervalues.go`). Their values are exact where the model counts those spans by themselves, as it does if values follow the parent's row, or where all have one value.
Otherwise only what is sure is counted, and the page says that counts may be low, even if it has no value to show. A dimension that only nested spans have is offered and read as an attribute is.

**Considered.** Sharing the values out in proportion would have named innocent tenants as throttled.

**Cost.** The service's groups are read when a filter leaves out nested spans with the key. A dimension takes one or two more queries of the sums. One that only nested spans have shows no durations, and needs the models.

**Tests.** `TestByValueFindsInnerValuesUnderAFilterOrSaysThatItCannot` in `internal/center`, which failed before.
