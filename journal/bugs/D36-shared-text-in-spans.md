# D36: one request with a long service or scope name stopped an edge's intake of spans

**Status:** fixed.

**Found by** an independent test of the ways in, run by a model.

**How it showed.** 620 kB of OTLP, with a service name of 30 MB and 50,000 operations, stopped all spans for over 40 s. A scope name of 30 MB did the same as a dimension. A resource of 40 MB took 19 s of CPU.

**Cause.** Under its lock, the encoder copied and hashed the service's name for each operation, and a scope's name and attributes for each span. The sample of real traces copied the resource for each trace, and only then found it too large.

**Fix.** The service's name is shortened once for each resource. A scope's bytes count once for each span, up to 128 MiB a request. `Extract` copies 256 MiB of a request at most, and the real traces that follow are marked as cut.

**Cost.** A request past the limit on scopes is refused: 8,192 spans may have a scope of 16 kB. Such a request that an earlier release left in a ring cannot be read from it.

**Considered.** Reading a scope once would have needed a cache in four places, and its values would still be written for each span that has no code for them.

**Tests.** `shared_test.go` in `internal/span/record`, and `TestATraceThatIsNotCopiedIsMarkedAsCut` in `internal/edge/supply`.
