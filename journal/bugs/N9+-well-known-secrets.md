# N9+: seven well-known kinds of secret reach the center

**Status:** open. It is what the fix of [N9](N9-credentials-in-other-spellings.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** OAuth's `code`, a webhook's path, `x-honeycomb-team`, `CONFIG SET requirepass`, `mysql -px`, `curl -u` and a map named `credentials` all showed in the export.

**Likely cause.** No rule covers them.

**Tests.** `suspected/well_known_secrets` in `test/cases`.
