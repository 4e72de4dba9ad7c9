# W62: a RabbitMQ queue with two colons loses the end of its name

**Status:** open.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** Producers send to `app:orders:created` and `app:orders:paid`, and the graph has their consumers reading from `app:orders`. c298602d kept the names.

**Cause.** The fix of W11 takes any such name for `exchange:key:queue`. The routing key would tell, but rows do not read it, and it can have very many values.

**Tests.** Expected to fail: "a queue with two colons" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
