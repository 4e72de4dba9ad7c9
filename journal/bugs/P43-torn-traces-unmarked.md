# P43: traces came in pieces with no mark while their keys were missing

**Status:** fixed.

**Found by** an independent check, run by a model.

**How it showed.** A region delivered its models, but not the keys that the center then asked for. After its wait of 20 s, an export gave 54 traces for 33, and no warning. The callers' pieces looked whole. Searches and lists of call trees had no mark either.

**Cause.** Only answers about calls got the marks for missing keys and for other regions' losses.

**Fix.** Answers about trees get them too. They do not get the mark for joins that the center has yet to add to its sums, since regeneration does not wait for those.

**Tests.** `TestAnExportWaitsTwentySecondsForKeysAndThenSaysWhatItLacks` in `internal/center/query`.
