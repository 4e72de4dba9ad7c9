# Q120: a harmless deploy near an outage was named as its cause

**Status:** fixed.

**Found by** scripted traffic on real processes, with 80 services whose truth was known, run by a model.

**How it showed.** A version was named as the cause in these cases:

- It was deployed one window after the trouble began, as a restart or a hasty fix is.
- It had run well for a window before its service became slow. The start then moved to the deploy too.
- It ran in one region, and the trouble began in all three.
- Only one tenant failed. The version took the place of that tenant.

If a bad version was followed by one that was no better, the change named the first and the card named the second. A rollout that both failed and was slow could be listed twice.

**Cause.** The older versions could clear a new one only by their spans after the trouble's first window, and only in the regions that ran it.
Each percentile was judged by itself, so a window's few spans cleared a version of p50 and left it to blame for p99. Attributes judged only the busiest new version.

**Fix.** The trouble's first window and the other regions count too, and a version that is cleared of one percentile is cleared of the higher ones.
A value yields to a version only if that fails at least two thirds as often. Attributes lists every new version that is worse, beginning with those that were there at the start.

A deploy that reaches every request in the very window in which an outage begins is still named, as [the journal](../comparing-with-the-others.md) explains.

**Tests.** `TestADeployIsNotBlamedForTroubleThatItDidNotBring` and `TestTheCauseThatSaysMostIsNamedDuringDeploys` in `internal/center/analysis` failed before. `TestARolloutThatFailsAndIsSlowIsOneChange` was not seen to fail; that duplicate showed only on real processes.
