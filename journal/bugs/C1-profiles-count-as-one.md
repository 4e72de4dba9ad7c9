# C1: different profiles counted as one

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Six pushes with one id and different times were acknowledged, and one counted. So did five equal uploads with `until=now`.

**Cause.** With a push id, the identity was only the id and the labels. A relative time was read as no time.

**Fix.** The shard's fingerprint adds the profile's end and stacks to the identity (`stacks.Fingerprint`). It also looks for the bare identity, which only released builds recorded, so a replay or a resend across the upgrade counts once. A relative time is refused with 400.

**Cost.** Senders of `from=now-10s` must give Unix times. See also C13.

**Considered, or wrong at first.** Changing the identity at intake would have needed a new frame format, to carry the old one too. Resolving `now` on arrival would count each resend again.

**Tests.** `TestProfilesWithOnePushIDAllCount` and `TestAProfileThatAReleaseCountedIsADuplicate` in `internal/edge/shard`; `TestARelativeTimeIsRefused` in `internal/edge/intake`; the cases `clients/push_id_ignores_times` and `clients/relative_until`.
