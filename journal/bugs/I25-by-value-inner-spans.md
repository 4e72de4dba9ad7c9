# I25: By value passed for exact where inner spans had the key

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It came with the fix of [I24](I24-by-value-nested-again.md).

**How it showed.** Two versions of 100 requests each showed as 67 and 133, when only one had nested server spans. Beside health checks with no key, 100 requests with the key on two inner spans showed as 200,
and 30 whose outer span alone failed showed under no value.

**Cause.** The share of nested spans was taken over all rows, whatever the filter. And having no more inner values than outer spans without one passed for proof that each was one request.

**Fix.** The share is of the filter's rows. An inner value stands for its request only if the model's shapes show that no request has two, and that it fails when its outer span does (`query/innervalues.go`). Otherwise the answer says that it is not exact, as values are not kept by tree.

**Considered.** No rule on the sums alone works: 100 requests with two inner spans beside 100 with none have the same sums as 200 with one.

**Cost.** The service's groups are read, but only when its values come from inner spans.

**Tests.** `TestValuesCountEachRequestOnceOrSayThatTheyCannot` and `TestValuesOfOneVersionCountOnlyItsNestedSpans` in `internal/center`, which failed before.
