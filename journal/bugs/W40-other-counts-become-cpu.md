# W40: counts of other things become CPU time

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** A profile of objects, bytes or cycles can count as CPU time, with no flag, if only its name or the query's `units` says what it counts.
One second of CPU read as up to 300,001 s. The requests were written for the test.

**Likely cause.** `parseIngestQuery` reads suffixes only for folded stacks, from a list that lacks some of `stacks.OtherTypes`. `columns` takes any count whose type begins with `cpu` for samples.

**Tests.** `readers/other_counts_become_cpu` in `test/cases`.
