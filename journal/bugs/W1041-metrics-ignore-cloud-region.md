# W1041: TraceQL's metrics pass over the attribute `cloud.region`

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** The region `us` takes 30 spans of `us-east-1` and 20 of `us-west-2`. `!= "us-east-1"` counts 50, and `= "us-east-1" || status = error` counts 5 for 35, with no mark. `= "us-east-1"` is empty, and says that the regions have no history.
`by (resource.cloud.region)` gives only `us`, from the rings too. With that condition, the menu of services is empty.
`traceql.md` says that the field matches the region's name "as well as the attribute". `columnOf` takes it for the region alone.

**Tests.** `queries/metrics_ignore_cloud_region` is expected to fail.
