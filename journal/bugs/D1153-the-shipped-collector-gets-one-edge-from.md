# D1153: the shipped Collector gets one edge from the chart

**Status:** open. No fix has been tried.

**Found by** a model that read the code for faults of design, on 0ab53f81.

It needs a name with every edge's address. The Service has one address, and the certificates lack the headless name.
So each Collector uses one connection, and one silent edge stops it for 15 s.

**Tests.** `TestTheChartGivesCollectorsANameForAllEdges` in `test/chart` is expected to fail. It reads the rendered chart, and runs no Collector.
