# J7: three requests at the caps get the wrong answer

**Status:** open.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it shows.** 1.8 million attributes get 413 if their 225,000 spans have a named scope. So does a JSON push of 7,000 profiles with 30 labels. A profile of over 1,048,576 stacks gets 400 in place of 413.

**Cause.** Made attributes count against the limit, JSON pushes have an unstated limit on their values, and the limits of a profile are reported as malformed.

**Tests.** Expected to fail: the script `clients/caps_exact` in `test/cases`.
