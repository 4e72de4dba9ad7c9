# N2: different spans without ids count as one, and so do profiles without a time

**Status:** fixed.

**Found by** a model's review of the known bugs. [H5](H5-merged-identities.md) had fixed it only for real traces.

**How it showed.** A hundred spans without ids, from a hundred hosts and with equal times, counted as one. Three equal profiles without a time, sent 6 s apart, counted as one. All were acknowledged, and nothing was marked.

**Cause.** The fingerprint of such a span had its times, operation and status, since that is all of it that every shard is sure to see. Each writer leaves out different values of attributes and resources.

**Fix for spans.** Intake hashes the span as it was sent, with its scope and resource, and that hash travels in the run and seeds the fingerprint.
The hash is of what the message means and not of its bytes, since a Collector writes fields in another order than an SDK does.

| Option | Verdict |
|---|---|
| Hash the resource and attributes at the shard, as first proposed | A resource's left-out values have no digest, and two edges can drop different keys. A resend to another edge would count twice |
| Hash the bytes | A resend in JSON, or through a Collector, would count twice |
| Make up ids from the hash | It needs no change of format. But the span would move to another partition, where the fingerprints of earlier releases are not, and a made-up trace id would be sampled |
| Number equal spans within one request, so that each counts | A Collector that merges a request with its resend would have both counted. The promise calls them duplicates |
| Refuse spans without ids | A request is refused whole, so its other spans would be lost |

**Across the upgrade.** A new span also looks for the fingerprint that 732badbd would have given it. A resend can be read before its first copy, if that is in an old segment whose holders are away.
So the new span also leaves a mark, for which spans of old frames look. A span that differs from one which 732badbd counted only in its attributes, with equal times, is still taken for its resend.

**Fix for profiles.** One with neither a time nor a push id gets 400. Taking its time of arrival would count each resend again, as in [C1](C1-profiles-count-as-one.md).

**What no system can tell.** Two spans without ids that agree in everything, to the nanosecond, are a span and its resend.

**Cost.** For a span without ids: a walk over its message, 9 bytes in the segment, and a second fingerprint. For others, one branch in each of the parser, the writer and the unpacker.

**Tests.** `TestSpansWithoutIDsFromManyHostsEachCountOnce`, `TestASpanWithoutIDsAndItsResendAcrossAnUpgradeCountOnce` and `TestASpanWithoutIDsInAFingerprintFileOf732badbdIsADuplicate` in `internal/edge/shard`.
`TestSpansWithoutIDsDifferByAnythingThatWasSent` and `TestASpanWithoutIDsIsKnownHoweverItIsSentAgain` in `internal/span/record`. `TestBadProfilesGetAFinalAnswer` in `internal/edge/intake`.
