# G28: a filtered export did not warn of a consumer that was still to come

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** A consumer failed in the window after its producer's. `errors=true` gave 0 spans of the producer's window with no warning, and later 200.

**Cause.** The fix of G20 named the next window only if parents were missing, and not if children were.

**Fix.** It is named whenever the range's last model has a call with an end elsewhere.

**Cost.** None.

**What cannot be known.** Whether a consumer will come in a later window still.

**Tests.** `TestAFilteredExportNamesTheWindowOfAConsumerToCome` in `internal/center`, which failed before.
