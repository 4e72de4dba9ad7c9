# E9: a dropped key replaced values that it had not fed, unflagged

**Status:** fixed. It came with the fix of [E2](E2-drop-keys-paths.md) and was never released.

**Found by** an independent test of that day's fixes, run by a model.

**How it showed.** `url.full` was dropped while models were spooled. Spans with `peer.service=stripe` showed as calls to `[tracefold: dropped 0000001]`, as if that were exact.

**Cause.** A model does not say which attribute gave a dimension its value, so every value that the key may have fed is replaced. The placeholders were read as real values.

**Fix.** Such a row now lacks the dimension and is unknown, as a folded one is, so filters, groups and calls say what they cannot know. A dimension that only the dropped key feeds keeps its placeholders.

**What is left.** The values are still lost in those models. The flag is on the answers, and not in the list of windows.

**Test.** `TestAValueThatADroppedKeyMayHaveFedIsUnknown` in `internal/model/names` failed before.
