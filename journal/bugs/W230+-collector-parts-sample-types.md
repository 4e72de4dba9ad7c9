# W230+: a Go CPU profile counts twice if a Collector splits its OTLP request

**Status:** fixed.

**Found by** a model-run tester who tried suspected losses on real processes, on 0ab53f81.

**How bad.** A double count with no mark. `profiles.md` states the limit, and the README's known issues do not.

**What it takes.** With the shipped `collector.yaml` and a pipeline for profiles, it takes a request of over 960 profiles, in which one of a single type comes first. One service of 501 then had 200 samples and 2 s, for 100 and 1 s. That is rare.
With a limit in bytes on the Collector's batches, any split can do it: 4 services of 21 counted twice.

**The promise.** 1: a profile's samples and time are exact.

**Cause.** `measurements` in `internal/edge/intake/topprof/otlpcolumns.go` joins `samples` and `cpu` only within one request. Each half then passes for all of the CPU time.
The two halves have the same resource, start, duration and period, so the region could recognise the second as it does a resend.

**Runs.** `collector_parts_sample_types`, with the real Collector 0.164. It showed in 4 runs of 4, and in 1 of 1 with `--bytes`. The control passes.

**Also seen.** With the shipped limit, a Go profile of over 480 stacks is not parted. But the Collector logs `Failed to split request` for it, with `dropping items: 0`. The count was exact.

**Fix.** A profile of only counts or only time leaves a fingerprint that the other half looks for, and each half knows the whole. If the counts are read first, the time is theirs times the period, which for Go is exact. [The design](../profile-identity.md) has the options and the costs.

**Tests.** `TestAnOTLPSampleCountsOnceHoweverItIsEncodedBatchedOrSplit` in `internal/edge/shard` fails on 0ab53f81 for all its 40 seeds. The script is `leads/collector_parts_sample_types`.
