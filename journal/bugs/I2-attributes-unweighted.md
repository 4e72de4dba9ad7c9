# I2: Attributes and Call trees ignore sampling weights

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** With all failures and one in 16 successes kept, Attributes said 64.4% for 10.2%, and Call trees 175 ms for 33.9.

**Cause.** Both work on the spans received.

**Fix.** Attributes weighs each row by its sampling rate, and judges the weighted excess of failures by the spans received, so a tenant that is only sampled otherwise is no cause. Call trees weigh each tree by its top span. Both are marked. The slowdown and p99 of a slow value are worked out at the edge, without weights, and the page says so.

**Tests.** `TestAttributesWeighSampledSpans`, `TestCallTreesWeighSampledTrees`, `TestAValueThatIsOnlySampledOtherwiseIsNoCause`. In a browser, with the Go SDK's sampled spans: `TestPagesWeighAnSDKsSampledSpans`.
