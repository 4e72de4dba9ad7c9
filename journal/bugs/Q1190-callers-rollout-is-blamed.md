# Q1190: a caller's harmless rollout is blamed for its callee's failing one

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** A callee rolled out a version that fails. Its caller rolled out a harmless one in step, and passed the errors on. The overview gave the caller's own version as the cause, without "probably due to" the callee.

**Cause.** `sharesShift` in `center/analysis/victims.go` rules out a callee if a value marks out the caller's failures, unless both have the same value. In a gradual rollout in step, the caller's version does mark them out. When all or half of the requests moved at once, the callee was named.

**Tests.** `TestOpenUIACallersHarmlessRolloutIsNotBlamed` in `test` is expected to fail. It runs only with `-open-ui-bugs`.
