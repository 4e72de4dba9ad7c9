# L1028, L1001: an OTLP profile without a service counts twice if it is resent after its executable's keys were dropped

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A double count. It takes a resend across the change, in a region of several edges. The restart for that change is when senders try again.

**Promise.** 1.

**How it showed.** Ten processes' 1,000 samples counted as 1,400 or 1,500 on three edges. One edge alone counted a profile once.

**Cause.** `serviceOf` in `edge/intake/otlpprofiles.go` gives another service once `process.executable.name` and `process.executable.path` are dropped. The partition goes by the service, so the resend meets a shard that lacks its fingerprint. The request's digest changes too.

**Runs.** `otlp_profile_resent_across_drop`: 4 of 4 runs.

## Found again, as L1001

**Found by** a model-run tester of the core, who recorded clients under faults: an OTLP profile without a service counts twice if the executable's name is dropped before its resend.

**How bad.** A double count, with no mark. It takes a documented setting, and a resend across that restart.

**How it showed.** Twelve profiles have only `process.executable.name`, as the eBPF profiler's do. One edge is restarted with that key in `drop_keys`, and the very same request is sent again. They count as 21.

**Promise.** Every profile counts once (promises.md, promise 1), and dropping that key "affects only later profiles" (profiles.md, OTLP).

**Cause, by reading.** `serviceOf` in `internal/edge/intake/otlpprofiles.go` gives the resend another service. A profile's partition comes from its service, so another shard judges it. L87 was the same for blanked names.

**Runs.** `resent_profile_after_a_dropped_executable`. It showed in 3 of 3 runs.

**Fix.** The partition goes by the executable, whether or not its keys are dropped. Around the upgrade from 0ab53f81, intake looks for the first copy in both partitions, as for L87. [The design](../profile-identity.md) has the options and the costs.

**Tests.** `TestAnOTLPSampleCountsOnceHoweverItIsEncodedBatchedOrSplit` in `internal/edge/shard` fails on 0ab53f81 for all its 40 seeds. The scripts are `intake/otlp_profile_resent_across_drop`, `core/resent_profile_after_a_dropped_executable` and `restore/resent_otlp_profile_across_upgrade`.
