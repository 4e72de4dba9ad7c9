# Y180: some slips in `sign_in` were accepted, and then matched nobody

**Status:** fixed.

**Found by** a model that wrote `node.yaml` as people type it.

**How it showed.** A center started with `[a@example.net b@example.net]`, with `Group:sre` beside a proxy, or with `user_header: "X-Forwarded-Email:"`. Those users could never have been admitted, and nothing named the file.

**Cause.** Any text with an `@` passed for an address, and beside a proxy any text passed for a name. Headers' names were not checked.

**Fix.** The node refuses each of these at its start, and says what to write.

**Tests.** `TestMistakesInSignInAreNamed` in `internal/node/config`.
