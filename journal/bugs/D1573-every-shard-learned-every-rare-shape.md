# D1573: every shard of a large region learned every rare shape from every writer

**Status:** fixed.

**Found by** the fifth, seventh and eleventh [runs on separate machines](../where-the-time-goes.md), of 83 one-core edges at 1.5 million spans/s.

**How it showed.** Half of a shard's time, and a quarter to a third of the heap, went to the definitions in the writers' dictionaries. The garbage collector, which follows all their pointers, took 16% of the edges' CPU.

**Cause.** An operation or a shape got a code when a writer saw it a second time. Each of 83 writers came to do that for most of the region's 100,000 operations, and every shard was sent each definition, whether or not it had such a span.
In its second minute a shard read three million definitions, and one million spans.

**Fix.** With over 24 shards, an entry needs a sighting for every four shards, up to 15, within two minutes. [The journal](../many-small-edges.md) has the figures.

**Cost.** A fifth of the spans spell their shape out, which makes such a region's log about a tenth larger.

**Tests.** `TestManyReadersGetNoDefinitionsOfWhatIsRare` in `internal/span/record`.
