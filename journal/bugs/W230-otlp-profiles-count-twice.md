# W230: a pprof that was converted to OTLP counts twice

**Status:** fixed, before any release had OTLP profiles.

**Found by** an independent test, run by a model, that sent the public profiles through the Collector's own converter (`pkg/translator/pprof` 0.166).

**How it showed.** A Go profile of 9.64 s of CPU counted as 19.28 s, by gRPC, protobuf and JSON. Five of seven public profiles were too high, one by a factor of 2.6. The other two have one sample type.

**Cause.** An OTLP profile has one sample type, so the converter makes one of `samples/count` and one of `cpu/nanoseconds`. Each became a pprof of its own, and counts beside a period of CPU are CPU time.
The tests built their requests by hand, with one type. The converter's attribute for `drop_frames` was ignored too.

**Fix.** Profiles that follow each other in a scope, and differ only in their type and id, become the columns of one pprof (`topprof/otlpcolumns.go`). All the rules for a pprof's types then apply.

| Option | Verdict |
|---|---|
| Pass over counts if a profile of time is beside them | Loses the exact count of samples, and needs a second set of rules for types |
| Pair the samples by their position | Fails for a sender that leaves out samples whose value is 0 |
| **Pair them by stack, attributes and link** | Chosen |

**What cannot be known.** If a batcher puts the two profiles into different requests, each looks like one from a sender that has only that type.

**Changed test.** Samples that differ in nothing are now one, so the request of 10,000 deep stacks in `TestBadOTLPProfilesAreRefusedWhole` gives each its own label.

**Tests.** `TestTheSampleTypesOfOneProfileCountOnceOverOTLP` and `TestDropFramesHoldsOverOTLP` in `internal/edge/intake` failed before. `TestOTLPProfilesOfOtherMeasurementsStayApart` guards the other direction.
