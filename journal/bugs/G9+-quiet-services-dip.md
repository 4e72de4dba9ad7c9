# G9+: graphs dip at the present for a service with few late spans

**Status:** fixed. It is what the fix of [G9](G9-graphs-dip.md) left. It was also reported as G44+.

**Found by** a model's reading of the code and the documents.

**How it shows.** That takes under 10 late spans a model. An instant counter can also be ten minutes old, which only `infos` says.

**Cause.** A service counted as late only with 10 late spans in each of three models, since among thousands of services some small one is always late by chance.

**Fix.** More models in a row now make up for fewer spans: it takes 30 late spans, or eight models, in each of which a fifth were late. A counter at the present is still as of the last whole window, as the manual says.

**What failed first.** Without the fifth, `test/unknowns` found warnings on whole windows where one trace in twelve was late by chance. A last point can thus still lack under ten spans that are under a fifth of it.

**Cost.** More graphs of quiet services end a window earlier, and finding that out reads up to eight models in place of three.

**Tests.** `TestAQuietServicesGraphDoesNotDip` in `internal/center`, which failed before.
