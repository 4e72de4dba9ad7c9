# F27: after a region is rebuilt, regenerated traces lack calls that the service graph has

**Status:** fixed.

**Found by** the [second independent check](../independent-check.md), on real processes.

**How it shows.** Two regions call each other. Once all their windows are delivered, every edge of r1 is killed and its data is deleted. Traffic starts again, and r1's senders queue theirs for 12 s, until its edges are back.
`operations` and `edges` then equal what was sent, in every window. But an export has 126 spans marked `tracefold.fragment`, and 81 of 2,690 trees are broken.
An export that selects by the root's service lacks 271 of 26,760 spans. The windows of r1 are marked as rebuilt. Nothing says that these calls are joined in one view and not in the other.

**Cause.** Of the 126 fragments, 120 were in the last window before the break. There r2 sealed its spans as usual, and r1's came late, in the first models of its new epoch.
`shelf.Near` in `internal/center/query` passed over any two models that were sealed on either side of a break, even if they were of different regions. That was a guess at which spans might be replayed copies.
The ledger knows that exactly, by model and window, and joins all that count. Release 732badbd has the same rule.

**Fix.** Regeneration asks the ledger which of a model's windows count. A span in any other is in no trace, and takes part in no join. The rule about breaks is gone.

**What the guess also got wrong.** It let a replayed copy join another region's span on its own side of the break, and left a replayed child in the tree of a new parent.
Dropping the rule alone would have put both copies under one caller.

**Tests.** `TestTracesAreWholeAndHaveEachSpanOnceAcrossARebuild` in `internal/center/ledger`. Six of its seven cases failed before.
