# G11: a filter reads another attribute than it names

**Status:** partly fixed.

**Found by** an independent test of the clients and connectors, run by a model. A second test added triggers.

**How it showed.** With `db.name` added as a dimension, a filter by it found 0 of 30 spans, with no warning.

**Cause.** Older names were turned into their default dimension before anything looked at the operator's keys.

**Fix.** An added key comes first in `where`, `by` and PromQL. One named `kind` splits rows as well as the span's kind does. `TestAnAddedKeyComesBeforeTheDimensionThatItFeeds` failed before.

**Still open, and not attempted.** A default dimension passes over its own attribute in some spans: a topic's name beside a template, `messaging.operation.type` on a consumer, and `peer.service` on
a database's client. A filter by those finds none. Expected to fail: `TestAFilterFindsSpansWhoseDefaultDimensionPassesOverTheAttribute`.
