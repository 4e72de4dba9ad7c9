# W164: RabbitMQ exchanges with two colons merged

**Status:** fixed. No release had it.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** With a real broker and Node's instrumentation, the consumers of `shop:orders:created` and `shop:orders:cancelled` both read from `shop:orders`.

**Cause.** The fix of W62 still counted colons if the routing key was empty, and under the old key `messaging.destination`, which never has a queue after an exchange.

**Fix.** Neither is cut.

**Tests.** "an exchange with two colons" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, and `readers/rabbit_exchange_with_colons` in `test/cases`, which failed before.
