# G9+: graphs dip at the present for a service with few late spans

**Status:** open. It is what the fix of [G9](G9-graphs-dip.md) left. It was also reported as G44+.

**Found by** a model's reading of the code and the documents.

**How it shows.** That takes under 10 late spans a model. An instant counter can also be ten minutes old, which only `infos` says.

**Likely cause.** Lateness is judged by too few models for a quiet service.

**Tests.** `TestAQuietServicesGraphDoesNotDip` in `internal/center`.
