# K1: fifteen tests or gates were loosened

**Status:** open.

**Found by** a model's reading of the documents and the tests.

**How it shows.** `check` runs with an age limit of one hour in `test`. The test of workloads ignores the gates on critical paths. The tests of overload have wider bounds than at first, and the simulation fewer seeds.

**Cause.** Each was changed with the design or after a failure, and nobody else confirmed that it stayed as strict.

**Tests.** None. It is about the tests themselves.
