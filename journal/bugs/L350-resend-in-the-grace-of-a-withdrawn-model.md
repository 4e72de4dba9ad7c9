# L350: a span that was resent in the grace of a withdrawn model was lost

**Status:** fixed. It came with [coverage](../counted-bytes.md), and was in no release.

**Found by** seed 11 of `TestRandomFaultsWhileAModelIsMadeAgain`, in the first run with CI's number of seeds. It failed 72 of 72 runs, with three spans missing and no mark.

**Cause.** A run was sent twice during a window's grace. The window took the first copy, and the second was still pending at the seal. Both have one label, and the window's record resolves that as "not taken".
The next window dropped the second copy as a duplicate, and its record then seemed to have both. When the first model was withdrawn and its segments were read again, the shards passed over both copies.

**Fix.** Such a record is `vague`. If its model is withdrawn, the shards read all of that partition's grace again, and the later window's fingerprints decide.

That fix caused [L1005](L1005-resend-in-a-grace-counts-others-twice.md). Since then the window takes both copies, and its record is not vague.

**An option that lost.** The tie could count as "taken". But a label does not hash all of a run, so a replay could then pass over a different run.

**Tests.** That seed. With the fix, 64 seeds pass.
