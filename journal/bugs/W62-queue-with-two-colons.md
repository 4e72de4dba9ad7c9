# W62: a RabbitMQ queue with two colons loses the end of its name

**Status:** fixed.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** Producers send to `app:orders:created` and `app:orders:paid`, and the graph has their consumers reading from `app:orders`. c298602d kept the names.

**Cause.** The fix of W11 takes any such name for `exchange:key:queue`. The routing key would tell, but rows do not read it, and it can have very many values.

**Fix.** Rows read the routing key, with its id-like parts folded as a path's are. A receiver's name ends after that key. Only a span without a key still goes by the number of colons.

**Tests.** "a queue with two colons" and "a routing key with a colon" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
