# D1512: in a flood, the bodies of refused HTTP requests took a third of the CPU

**Status:** fixed. It is a part of [D14+](D14+-overload-lowers-throughput.md).

**Found by** a model, in a profile of a flooded edge that was made to pay 8 ns for each byte that it received, as small VMs do.

**How it showed.** About 400 refused profiles a second, of 55 kB each, took 30% of the core. The limit charges that to the spans that are taken, so it fell.

**Cause.** An HTTP body crosses the network before it can be refused. Refusals were spaced out by their number, at 50 µs each, and such a one costs nine times that. Its sender was back after 6 s.

**Fix.** While a region stores slim spans, an edge counts the bytes of the bodies that it refuses. Once they have passed 1 MiB a second for each core for 9 s, the excess is answered with `Retry-After: 20`.
[The figures](../what-carrying-still-costs.md#floods) are with the design.

At first, any two bursts under 24 s apart counted as one flood. A model-run tester sent one every 15 s, and Go's SDKs gave up 30,210 spans where they had given up 6,667. Until the long pause is in use, a lull of 6 s now ends a flood, and they gave up 5,643.

**Cost.** After a long flood, bursts under 24 s apart keep the long pause going. An SDK that sends over HTTP drops a batch that gets this answer, where it would have had one or two more tries. A sender that ignores `Retry-After` saves the edge nothing.

**Tests.** `TestOnlyALongFloodOfRefusedBodiesIsAskedToWaitForLonger` and `TestOnlyAFloodedRegionAsksForTheLongPause` in `internal/edge/intake`.
