# A10: late spans never showed after a restore

**Status:** partly fixed. They stay hidden where a region that was restored or rebuilt had counted spans before.

**Found by** a model's reading of this journal ([ledger](../ledger.md)).

**How it showed.** A span that ended before the break in a region's chain, and was sent after it, was acknowledged and shipped, but was in no answer.

**Cause.** No model could add to a window across a break, for fear of duplicates. A restored center also feared that the region had been restored, unless its leader was still the same.

**Fix.** Each spool entry names the last 16 runs that sealed windows, and how far. If the center's last window is among those, the region remembers all that the center has, and nothing is hidden.
After a real restart, a model still adds to a window for which no earlier one had data, as no span there can be a resend (`center/ledger/restart.go`).

**Cost.** Up to 400 bytes in each entry. Late spans that a stored history hid, in windows that had no other, now show.

**What is left, and why.** The region has lost its fingerprints, and a model has no ids. So a late span and a resend look the same to both ends, as in [C10](C10-resend-after-lost-fingerprints.md).
To show them would count resends twice. The windows are marked. A center that is restored from before the last 16 runs hides them too.

**Tests.** `TestLateSpansShowAfterOnlyTheCenterWasRestored` and `TestLateSpansShowAfterARebuildWhereNoneCanBeAResend` in `internal/center/ledger`, `TestALateSpanCountsAfterItsRegionWasRebuilt` in `test/sim`.
Expected to fail: `TestALateSpanCountsBesideOneThatARebuiltRegionForgot` there.
