# F18: a consumer span elsewhere removes a topic's edge

**Status:** fixed. It was a regression since 2416ff7.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service had only `receive` spans in production in one region. One consumer span in staging in another region removed its edge from the topic, with no flag.

**Cause.** The center remembered who has consumer spans for a topic by the service's name alone.

**Fix.** It goes by region, namespace, environment and version too, in the model and in its memory. A version whose `receive` spans have never counted is taken to be like the others. Without that, the first fix counted empty polls after each release (`TestANewVersionsEmptyPollsAreNoMessages`).

**Cost.** Processes that agree in all of those, and differ in their instrumentation, are still taken for one.

**Considered, or wrong at first.** Judging each `receive` span by its own trace alone would count empty polls, and count a message twice whenever its consumer is under the producer or only linked. Nothing in such a `receive` span's trace shows that.

**Tests.** `TestOnlyItsOwnConsumersKeepAReceiveSpanFromCounting` in `internal/center`.

**Since then.** The guess that a new version is like the others is gone, with its test. A version's polls count as calls until its first consumer span. See [three rules for the service graph](../service-graph.md).
