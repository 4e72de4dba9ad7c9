# J2: three connectors fail on good data

**Status:** open.

**Found by** an independent test of the clients and connectors, run by a model.

**How it shows.** The receiver refuses the export as too large. `fit` says that the file is neither OTLP/JSON nor pprof. A value that was cut inside a character comes back as its raw byte.

**Cause.** Exports are batched by spans and not by bytes. `fit` expects a resource's fields in rising order (`span/otlpfile/form.go`). `center/jaeger/v3.go` does not repair text.

**Tests.** Expected to fail: the scripts `clients/export_grpc_too_large`, `clients/fit_collector_protobuf` and `clients/jaeger_v3_bad_utf8` in `test/cases`.
