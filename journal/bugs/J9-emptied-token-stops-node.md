# J9: a token file that was emptied, as documented, kept the node from starting

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Senders used certificates, and the tokens were withdrawn. After the next restart all three edges exited.

**Cause.** A running node took an empty file for no token, and a starting one for an error.

**Fix.** It starts, unless it would admit nobody: that is an empty `token_file` without `tls.serve`, and its message says what to write.

**Cost.** None.

**Tests.** `TestANodeStartsWithAnEmptiedTokenFileIfItAdmitsAnybody` in `internal/node/config`, which failed before.
