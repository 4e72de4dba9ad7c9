# D1134: after one planned restart, empty searches and graphs from the rings are errors

**Status:** open. No fix has been tried.

**Found by** a model that deployed the system by its guide, and spent a day on call, on 0ab53f81.

**How bad.** A confusing refusal. The guide's "Change a setting" is enough.

**How it showed.** One edge stopped cleanly, and lost nothing. For a range that had ended six minutes earlier, Traces Drilldown's graph of errors became a 404, "data is missing". So did every search with no match. Right counts were labelled "some spans are missing". The search box stopped opening an order's trace.

**Promise.** `real-traces.md` says that a ring survives a restart.

**Cause.** `load` in `edge/ring/write.go` notes a gap at every start, as it cannot tell a clean stop. That gap touches earlier ranges too.

**Tests.** `newcomer/clean_restart_refuses_searches` is expected to fail.
