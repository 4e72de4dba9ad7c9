# W110: harmless text near a credential's name was blanked

**Status:** fixed. The fix of [X30](X30-credentials-under-structures.md) had caused it.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** After `JOIN b USING (token)`, a statement lost its later texts in brackets. A stack trace under `InvalidToken:` lost all its frames. So did `mkdir -p out` lose its path after `curl https://a.test/login`, and `<label for="password">` its caption. Release c298602d keeps them all.

**Cause.** Any brackets passed for a row of values, any indented lines for YAML, and a part of a URL for a program. A key in quotes passed for one at the start of its line.

**Fix.** A row must follow `VALUES` or the columns themselves. A key in quotes has the column of its quote. Frames, parts of URLs and the captions of HTML are left alone. [W114](W114-flags-of-later-commands.md) is what is left.

**Tests.** The first three in `internal/span/redact/nested_test.go` failed before.
