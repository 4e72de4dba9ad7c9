# P17: queries under another query count as one call

**Status:** open.

**Found by** a model's reading of the code.

**How it shows.** A mapper's call that sent three queries counted as one. So does a callback's query, also if a seal separates it from the outer one, which was reported as P42.

**Likely cause.** A database client under another is always taken for the driver's span of the same call.

**Tests.** `TestEachQueryUnderAMapperIsACall` in `internal/center`.
