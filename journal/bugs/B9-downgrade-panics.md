# B9: an older build panics after a downgrade

**Status:** open.

**Found by** a model, in the review that made the list of known bugs.

**How it shows.** It was seen once. The documents promise a refusal that names the version.

**Cause.** Unknown. The older build seems to read something whose version did not change.

**Tests.** None. It was not shown again: that needs an older build and a downgrade of real processes, which was not tried.
