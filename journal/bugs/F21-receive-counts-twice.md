# F21: a service's first messages count twice across a seal

**Status:** fixed. It was a regression since 2416ff7.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service's first messages from a topic counted twice when a seal cut their traces, with no flag.

**Cause.** A service with no known consumer spans had its `receive` spans counted as a whole row, and no join could withdraw them.

**Fix.** Such a span is an open call, which a consumer span under it answers, in its piece or at a join.

**Cost.** None. A first message whose consumer is not under its `receive` span, and comes in a later model, still counts twice, as in 2416ff7: nothing ties the two.

**Tests.** `TestAServicesFirstMessagesCountOnce` in `internal/center`.

**Since then.** The center no longer remembers whose `receive` spans have counted. The cost above stays, and the docs state the rule that it follows from. See [three rules for the service graph](../service-graph.md).
