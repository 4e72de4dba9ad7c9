# L1029: an OTLP profile whose dictionary lists a stack twice counts twice if a Collector merges one of its tries

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A double count, with no mark. It takes one resend, and a Collector whose batches have a least size.

**Promise.** 1.

**How it showed.** async-profiler 4.6 wrote 83 stacks, of which 37 were distinct. Sent twice through such a Collector, its 265 samples counted as 530.

**Cause.** A Collector's merge makes one entry of equal stacks. `writeSamples` in `topprof/otlpcolumns.go` keeps samples apart by the stack's index, and `add` in `edge/intake/profile.go` hashes the bytes of the converted pprof. Equal functions or locations would do the same. The fingerprint already covers the stacks, so the identity need not.

**Runs.** `otlp_profile_with_repeated_stacks`: 2 of 2 runs, and once with the real profile.

**Fix.** The identity adds up each sample's value times a hash of its decoded stack, attributes and link, so it is the same whether or not equal samples were merged. [The design](../profile-identity.md) has the options and the costs.

**Tests.** `TestAnOTLPSampleCountsOnceHoweverItIsEncodedBatchedOrSplit` in `internal/edge/shard` fails on 0ab53f81 for all its 40 seeds. The script is `intake/otlp_profile_with_repeated_stacks`.
