# X1021: `fit --drop-key span_name` kept the label's values

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How it showed.** The model was the same with and without the flag, and had the operation's name as plain text.

**Cause.** An edge applies its dropped keys to a profile with `Meta.Without`, and `fit` did not.

**Fix.** It now does.

**Tests.** `TestADroppedKeyLeavesAProfileFileToo` in `internal/tools/offline` failed before. The script is `intake/fit_keeps_dropped_operations`.
