# W1208: a mark on calls before a region's first window starts after its own end

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the counted tier.

**Promise.** marks.md: a mark names a run of windows; api.md: "Spans that end before a region's first window count in every answer". A small one.

**How it showed.** A new region gets its senders' backlog while it only counts. `edges` for such a window has 17 of 100 calls, and its `counted-only` and `keys-given-up` marks run from 17:31:00 to 17:30:10. For a longer range they start at the first window, so they cover none of the earlier ones. Jaeger's dependencies and `compare/spans` have the same. `tracefold check` failed a run of `load --variant messy` on calls missing in such a window ("254 calls from within r1 are missing"), probably for this reason or because no window is listed there.

**Runs.** 2 of 2, and once by hand. The control (no flood) has all 100 calls.

**Cause.** `runsOf` (internal/center/query/folds.go) clips a query without a step to `r.First`. By reading, marks for folded names go the same way, with no flood.

**Tests.** `floods/mark_before_the_first_window_runs_backwards` is expected to fail.
