# W1030: Pyroscope's querier does not say that stacks were coarsened

**Status:** partly fixed: a short link now has its warning, by the fix of [W502](W502-profiles-without-stacks.md). Versions past the limit have none.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer, with no flag. G8 and W44 are called fixed, and both are back on this route.

**Promise.** Hot stacks are right unless they are flagged, and `grafana.md`: a flame graph that may lack data says so in its root and in a header.

**How it showed.** On a short link, 37 of 40 flame graphs lacked a function with 10% of the time. With 40 versions in a window, 9 versions had an empty answer with status 200. `profile` warned "stacks were coarsened" for the same windows.

**Cause.** Only `Engine.Pprof` and the UI ask for `coarsenedStacks`. `merge` in `center/grafana/pyroscope/stacks.go` calls `Engine.Profile`, and `SelectSeries` calls `EachProfile`. `Diff` shares that code.

**Runs.** `grafana_hides_coarsened_stacks`: 3 of 3 runs, and 2 of 2 with `--version`.

**Tests.** `intake/grafana_hides_coarsened_stacks` is expected to fail with `--version`.
