# Y40: one odd field in JSON costs its whole batch

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** One span whose name or time has the wrong JSON type, as after `addEvent(err)` in Node's SDK, gets its whole batch refused for good.
0 of 512 spans counted. None had been acknowledged.

**Cause.** `span/otlpfile` forgave a wrong type only within an attribute's value.

**Fix.** It forgives every scalar but an id. A text becomes its JSON, and a number that does not fit is absent, so that the rules for bad clocks apply.

**Wrong at first.** A time that is no number was forgiven too. A sender that writes dates would then have had every duration zeroed in silence, so that is still refused by name.

**A changed test.** Five rows of `TestBadJSONNamesTheField` expected these refusals. Three rows of values that are still refused replace them.

**Tests.** `TestAnOddTextOrTimeDoesNotCostItsRequest` in `internal/span/otlpfile` failed before. The first to show it was `readers/json_odd_name_or_time_costs_batch` in `test/cases`.
