# G11: a filter reads another attribute than it names

**Status:** no bug in what is left, as a second model's reading confirmed. The rest is fixed.

**Found by** an independent test of the clients and connectors, run by a model. A second test added triggers.

**How it showed.** With `db.name` added as a dimension, a filter by it found 0 of 30 spans, with no warning.

**Cause.** Older names were turned into their default dimension before anything looked at the operator's keys.

**Fix.** An added key comes first in `where`, `by` and PromQL. One named `kind` splits rows as well as the span's kind does. `TestAnAddedKeyComesBeforeTheDimensionThatItFeeds` failed before.

**What is no bug.** A default dimension passes over its own attribute in some spans: a topic's name beside a template, `messaging.operation.type` on a consumer, and `peer.service` on
a database's client. A `where` by those finds none. But `where` takes a dimension, not an attribute, and the [table of dimensions](../../docs/reference/ingest.md#dimensions) has stated all three rules since the release.
The spans are counted under the values that it gives, and `by` agrees with `where`. A search by tag does mean the attribute, and Jaeger's found 3 of 3 spans in each of the three cases. The test that expected otherwise is removed.
