# Q1: an incident that worsens loses its start

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** A service failed 10% from window 8, and 90% from window 20. The only change was from window 20.

**Cause.** Each level of an incident was a finding that never ended, and `among` gave any of them the start of the worst that overlapped it. The baseline kept trouble that lasted.

**Fix.** Runs in a row are one incident, from its first level to its last. A later level is a second change only if it is a clear step up. `among` takes the change that begins nearest. A baseline has no trouble of the same kind and place. A change's figures are always those of its two ranges, so later windows do not alter them.

**What failed.** At first every worse level was a change, which cut a steady rise into several. Other seeds then showed that a run's own binomial noise was charged to the usual windows, which hid 25% of errors on a quiet service. What is left of that is [Q22](Q22-quiet-service-first-level.md).

**Tests.** `TestChangesAreTheTruthOfTheirRegionsAndTime` in `internal/center/webui` draws incidents whose truth it knows. The first to show it was `pages/worsening_loses_start` in `test/cases`.
