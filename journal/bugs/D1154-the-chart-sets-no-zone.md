# D1154: the chart sets no `zone`

**Status:** open. No fix has been tried.

**Found by** a model that read the code for faults of design, on 0ab53f81.

Copies then ignore zones, and one zone can hold every copy of acknowledged spans. Neither page on Kubernetes says so.

**Tests.** `TestTheChartTellsANodeItsZone` in `test/chart` is expected to fail. It reads the rendered configuration.
