# G23: a search by some tags found nothing, with no warning

**Status:** partly fixed. A scope's attributes are open.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** All 60 spans had `tracefold.fragment`, a `w3c.tracestate` and an attribute on their scope. A search by each was empty.

**Cause.** The first was asked of the model, which does not hold it. Models keep no scope's attribute, and of a trace state only the threshold.

**Fix.** The first is judged on the regenerated span, and a search by the second warns.

**Cost.** None.

**What is left.** A model does not even know whether a scope had attributes. To warn at every unknown key would mark every search that rightly finds nothing.

**Tests.** `TestASearchByAShownTagFindsItOrSaysThatItCannot` in `internal/center`, which failed before. Expected to fail: the script `answers/search_shown_tag_none` in `test/cases`.
