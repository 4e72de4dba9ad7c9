# U6: a caption said "without r2" beside counts with r2

**Status:** fixed.

**How it showed.** A region was down for 90 s, and its senders resent. In that range, Spans had both regions and Rate had one, so they differed twofold.

**Cause.** One list, `without`, meant both "left out" and "has no whole window, so no rate".

**Fix.** A region with only incomplete windows now counts in the rate too, marked ≥, and the caption names it as incomplete. `without` lists only regions of which no figure has anything. No comparison uses such a rate.

**Options.** Leaving the region out of the counts too would hide spans that the API shows, just where an operator looks for them.

**Tests.** `TestATablesCaptionAndColumnsAreOfTheSameData`. On 732badbd, each fails.
