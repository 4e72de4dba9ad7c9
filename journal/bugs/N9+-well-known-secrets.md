# N9+: seven well-known kinds of secret reach the center

**Status:** fixed. It is what the fix of [N9](N9-credentials-in-other-spellings.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** OAuth's `code`, a webhook's path, `x-honeycomb-team`, `CONFIG SET requirepass`, `mysql -px`, `curl -u` and a map named `credentials` all showed in the export.

**Cause.** Each needs knowledge of one product, and no rule had it.

**Fix.** [One scanner](../one-scanner-for-credentials.md) has tables of such keywords, programs and prefixes. OAuth's `code` goes if it is long, or if the text has another sign of OAuth, so that a coupon's code stays.
Public bug reports of instrumentations also named Telegram's token in a path, which was added.

**Not done.** Blanking every captured header that is not known to be harmless would merge tenants that a header names. A secret under an unknown name looks like any text, which is a stated limit.

**Tests.** `TestNoCredentialSurvivesInAnyNameSyntaxOrEncoding` and `TestAKeySaysWhereACredentialEnds` in `internal/span/redact`, and `suspected/well_known_secrets` in `test/cases`.
