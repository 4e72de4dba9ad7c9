# G45: a search left out unfinished traces without saying so

**Status:** fixed.

**Found by** the first run of `scripts/test fresh`, with seed 265386302 of `test/unknowns`. 732badbd fails that seed too.

**How it showed.** With a link cut, a search of the last delivered minute asked for 10,000 traces. It had 10 of an operation's 12 spans, and no warning.

**Cause.** A trace that runs on into a window that is not delivered yet waits for that window. The search said so only if it had found nothing at all.

**Wrong guess.** We first blamed the new rule that leaves out traces over 5 s from the range.

**Fix.** It says so whenever it returns fewer traces than were asked for, since such an answer passes for all that there are.

**Cost.** More searches that reach the present have a warning.

**Tests.** That seed is among the fixed runs of `TestUnknownIsNeverZeroNoneOrComplete`.
