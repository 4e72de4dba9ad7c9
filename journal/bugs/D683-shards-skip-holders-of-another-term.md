# D683: shards skipped ranges while the voters started their group again

**Status:** fixed.

**Found by** a run of 83 edges on separate machines at 286deec3, in which all voters were down at once.

**How it showed.** Shards skipped 94 ranges whose holders were up, so windows were marked until those segments had been read again.

**Cause.** When a group starts again, nodes refuse each other's calls until both know of the new term. One that is starting refuses them too. A shard took such a refusal for a holder's answer that it lacks the range, and so gave up on all three holders at once.

**Fix.** Both refusals now count as silence. The shard asks again, for up to 25 s.

**Tests.** `TestAHolderThatIsNotReadyIsAskedAgain` in `internal/edge/shard`.
