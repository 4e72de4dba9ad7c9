# W1031: a comparison blames an unchanged function if its baseline was coarsened

**Status:** fixed, with [W502](W502-profiles-without-stacks.md). A comparison now says what share of its baseline has stacks.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer, with no flag. It takes a baseline in which the link was short.

**Promise.** Hot stacks are right unless they are flagged, and an answer says what it lacks.

**How it showed.** One service sent the same profile in two windows. `compare/profiles` named `main` as `hot`, from 0% to 100%, with `coarsened: false` and no caveat.

**Cause.** `profile` in `center/analysis/flame.go` asks for `CoarsenedStacks` of the range only. It also drops the baseline's caveats.

**Runs.** `comparison_ignores_coarsened_baseline`: 3 of 3 runs.

**Tests.** `intake/comparison_ignores_coarsened_baseline` passes.
