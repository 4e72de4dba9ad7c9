# L1027, L1000: an OTLP profile with an array in its resource counts twice if it is resent in another batch

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A double count, with no mark. It takes one resend. Many resources have an array: `process.command_args`, `host.ip` or `host.mac`.

**Promise.** 1, and "perhaps to another edge and in another batch".

**How it showed.** A profile of 100 samples went through Collector 0.164 with the shipped exporter, once beside another profile and once alone. It counted as 2 profiles and 200 samples. With `--merge` the sender repeats the same bytes, and the Collector does the batching.

**Cause.** A Collector writes every text of a resource as an index into the request's dictionary, also within arrays and maps. `attributeOf` in `edge/intake/topprof/otlp.go` resolves an index only at the top, and hashes an array as its bytes. So `Digest` depends on what else the request holds. A `profile_id` does not help, as the digest is the seed of its hash. JSON that was sent straight to an edge counted twice too, since `jsonProfiles` converts it with the Collector's library.

**Runs.** `otlp_profile_resent_in_other_batch`: 3 of 3 runs, and 2 of 2 with `--merge`.

## Found again, as L1000

**Found by** a model-run tester of the core, who recorded clients under faults: an OTLP profile whose resource has an array counts twice if it is sent again in another batch.

**How bad.** A double count, with no mark. Plain use is enough. `host.ip` and `process.command_args` are arrays by the conventions.

**How it showed.** Five profiles are sent, and then again behind one new profile. They count as ten. It is the same in JSON, and through a Collector over gRPC.

**Promise.** Every profile counts once, also if it is resent "in another batch" (promises.md, promise 1 and Resends; ingest.md, Profiles).

**Cause, by reading.** `attributeOf` in `internal/edge/intake/topprof/otlp.go` looks a plain string up in the dictionary, but hashes the raw bytes of an array or a map.
The Collector's encoder, which `jsonProfiles` uses too, writes the strings inside those as indexes into the request's dictionary. So the identity depends on the rest of the request. A scope's attributes take the same path.

**Runs.** `resent_profile_with_an_array`, also with `--collector`. It showed in 4 of 4 runs.

**Fix.** The identity is a hash of decoded content, in which a text is the same in place or in the dictionary, at any depth. [The design](../profile-identity.md) has the options and the costs.

**Tests.** `TestAnOTLPSampleCountsOnceHoweverItIsEncodedBatchedOrSplit` in `internal/edge/shard` fails on 0ab53f81 for all its 40 seeds. The scripts are `intake/otlp_profile_resent_in_other_batch` and `core/resent_profile_with_an_array`.
