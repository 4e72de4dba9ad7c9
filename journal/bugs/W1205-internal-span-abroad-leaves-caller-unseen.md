# W1205: a late server under an internal span of another region stays under `(caller not seen)`

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** promql.md: the exact counts "are the same wherever a trace was cut"; a request is from `(caller not seen)` only "until the parent is found". It is rare in practice.

**How it showed.** No fault is needed. The chain is: a span in r2; under it an internal span of `shop` in r1; under that a server span of `shop` in r2, in a later model. All are counted, but `received` and `calls` from `(caller not seen)` keep all 20 servers for good, with no mark and no doubt. Of 1,512 placements of chains of three and four spans (two regions, three times of arrival), 276 were wrong. None was wrong with all spans in one region. Of the chains of three, those were wrong whose middle span was abroad and came no later than one of the others, while the top and the server came in different models. The recorded run of seed 1201 met one such count among its random traces.

**Runs.** 2 of 2, and 2 of 2 sweeps. The control (the internal span in r2) passes.

**Cause.** Not traced. It takes three pieces in three models, of which the middle one has only internal spans, so what lies above (`call.Above`) must pass through a join of another region.

**Tests.** `floods/internal_span_abroad_leaves_caller_unseen` is expected to fail.
