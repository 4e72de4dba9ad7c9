# Y40: one odd field in JSON costs its whole batch

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** One span whose name or time has the wrong JSON type, as after `addEvent(err)` in Node's SDK, gets its whole batch refused for good.
0 of 512 spans counted. None had been acknowledged.

**Likely cause.** `span/otlpfile` forgives a wrong type only within an attribute's value.

**Tests.** `readers/json_odd_name_or_time_costs_batch` in `test/cases`.
