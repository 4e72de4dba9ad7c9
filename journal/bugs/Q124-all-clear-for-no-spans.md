# Q124: `changes` gave the all-clear for a service that has no spans

**Status:** fixed.

**Found by** a trial of the API on real processes, run by a model.

**How it showed.** For a misspelt service or operation, or a version in its first window, the answer had no changes and `judged` was true.

**Cause.** `judged` counted the windows that the regions had delivered, whatever those held.

**Fix.** With `service`, more than three of them must have the selected spans.

**Tests.** `TestWhatHasNoSpansIsNotJudged` in `internal/center/analysis` failed before.
