# I2: Attributes and Call trees ignore sampling weights

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** With all failures and one in 16 successes kept, Attributes said 64.4% for 10.2%, and Call trees 175 ms for 33.9.

**Cause.** Both work on the spans received.

**Tests.** Expected to fail: `TestAttributesWeighSampledSpans` in `internal/center/webui`. No test shows Call trees.
