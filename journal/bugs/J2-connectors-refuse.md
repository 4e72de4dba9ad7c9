# J2: three connectors fail on good data

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** The receiver refused the export as too large. `fit` said that the file was neither OTLP/JSON nor pprof. A value that was cut inside a character came back as its raw byte.

**Cause.** Exports were batched by spans and not by bytes. `fit` expected a resource's fields in rising order. Jaeger's v3 API did not repair text.

**Fix.** `export` halves a request until it is within gRPC's default of 4 MiB. A resource may begin with any of its fields. v3 repairs text as the other routes do.

**Tests.** `TestLargeSpansAreSentInRequestsThatAReceiverTakes`, `TestARequestThatBeginsWithItsSchemaIsProtobuf` and `TestV3RepairsTextThatIsNotUTF8`.
