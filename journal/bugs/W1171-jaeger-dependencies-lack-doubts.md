# W1171: Jaeger's dependencies give a doubtful number of calls with no warning

**Status:** open. No fix has been tried.

**Found by** a model-run tester who tried suspected losses on real processes, on 0ab53f81.

**How bad.** A wrong answer with no mark. Plain use is enough. It concerns every edge that has a doubt, so by reading also W194, W195, W200, W201, W80, W81 and F21, which count as fixed because of their doubts.

**How it showed.** For the 21 calls of W203++, `edges` has 13 and a doubt, and PromQL has 13 and a warning. `/api/dependencies` and `/api/v3/dependencies` have 13, with no `Tracefold-Warning` and no `errors`.

**The promise.** `promql.md` names Jaeger's dependencies among the views of the service graph, and says that an edge whose number is not borne out has a doubt.

**Cause.** `dependencies` in `internal/center/jaeger/jaeger.go` warns only of the coverage, and never asks for `Doubts`.

**Runs.** `jaeger_dependencies_lack_doubts`. It showed in 4 runs of 4. The control passes.

**Tests.** `leads/jaeger_dependencies_lack_doubts` is expected to fail.
