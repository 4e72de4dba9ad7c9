# B9: an older build panicked after a downgrade

**Status:** fixed.

**Found by** a model, in the review that made the list of known bugs.

**How it showed.** It was seen once. The documents promise a refusal that names the version.

**Cause.** The older build got past its start, since the first file that it reads had kept its version. What it then read was not found.

**Fix.** The node's state has version 2, and is rewritten at the first start. Both earlier releases read it before anything else, and refuse the directory.

**Cost.** A directory cannot go back once this build has started on it.

**Tests.** `TestFilesOfALaterFormatAreRefusedAndKept` in `test` shows the refusal of a later state. Both earlier builds were also started by hand on an upgraded directory.
