# J7: three requests at the caps get the wrong answer

**Status:** fixed.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it showed.** 1.8 million attributes got 413 if their 225,000 spans had a named scope. So did a JSON push of 7,000 profiles with 30 labels. A profile of over 1,048,576 stacks got 400 in place of 413.

**Cause.** Attributes that stand for a scope, a status or an event counted against the limit. A JSON push was decoded whole, under an unstated limit on its values. A profile's limits were reported as malformed.

**Fix.** Only attributes that were sent count. A push is decoded one series at a time. `stacks.ErrTooLarge` gives 413.

**Cost.** A JSON push is scanned once more.

**Tests.** `internal/edge/intake/caps_test.go`, and a case with a named scope in the parser's test of its limits. The finder's script failed before, and passes.
