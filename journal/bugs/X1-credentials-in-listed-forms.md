# X1: common spellings of listed credentials reach the center

**Status:** fixed.

**Found by** an independent test of senders and the Collector, run by a model.

**How it showed.** 41 spellings in keys, URLs, headers, SQL, maps and flags showed in exports or real traces.

**Cause.** Ten searches each knew a few spellings, in undecoded text.

**Fix.** [One scanner](../one-scanner-for-credentials.md) reads a name, a separator and a value through any escapes. That entry has the cost.

**Tests.** `TestNoCredentialSurvivesInAnyNameSyntaxOrEncoding` in `internal/span/redact` generates 16,484 texts, of which the old rules failed 13,084. Also `TestAKeySaysWhereACredentialEnds`, and `senders/credentials_in_listed_forms` in `test/cases`.
