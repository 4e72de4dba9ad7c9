# G23: a search by some tags found nothing, with no warning

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** All 60 spans had `tracefold.fragment`, a `w3c.tracestate` and an attribute on their scope. A search by each was empty.

**Cause.** The first was asked of the model, which does not hold it. Models kept no scope's attribute, and of a trace state only the threshold.

**Fix.** The first is judged on the regenerated span, and a search by the second warns. Intake now makes a scope's attributes those of its spans, under a prefix that keeps them out of rows.
A search finds them, and regeneration puts them back on the scope. A scope's first 16 are kept, and a service that has as many warns at any key that it lacks.

**Cost.** Spans whose scopes have attributes take more bytes. Models of earlier releases do not know whether a scope had any, so a search of those is as it was.

**Tests.** `TestASearchByAShownTagFindsItOrSaysThatItCannot` in `internal/center`, and `TestASearchFindsTheAttributesOfAScope` in `internal/model/values`. Both failed before.
