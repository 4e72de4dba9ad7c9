# C13: a sender with one push id loses its profiles just after the upgrade

**Status:** open. It is what is left of C1.

**Found by** an independent test of C1's fix, run by a model.

**How it shows.** For about 15 minutes after the upgrade, such a sender's profiles are acknowledged and not counted, as they were before it.

**Cause.** A release recorded only the id and the labels. Any profile that matches them is taken for a replay or a resend of the one that the release counted.

**To try.** Take it for one only if it ended before that fingerprint file was sealed. A replayed profile from a fast clock must then still be recognised.

**Tests.** Expected to fail: `TestANewProfileWithAnIDThatAReleaseCountedCounts` in `internal/edge/shard`.
