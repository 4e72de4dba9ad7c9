# D3: one small request took an edge to 4 GiB

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** 5.9 million doubles under `http.route`, 126 kB on the wire, took 3.9 GiB and stopped intake for 26 s.

**Cause.** Each element became a pair and a text of 309 bytes before the result was cut to 256.

**Fix.** Elements are read one at a time, and a dimension's text stops after 1 KiB, with a digest of the whole value.

**Cost.** A dimension whose array has over 1 KiB of text ends in another digest than before, so it is a new row.

**Tests.** `TestAnArrayInADimensionCostsAboutItsSize` in `internal/edge/intake`; the case `clients/array_dimension_memory`.
