# N9: credentials in other spellings were kept, and some hosts lost their ports

**Status:** fixed.

**Found by** a model that had not written the [rules](../blanking-credentials.md). It put 89 made-up credentials and 54 harmless values through `fit` and `regenerate`.

**How it showed.** Some credentials were blanked by half: `{authorization=Basic x}`, as Java prints a map, lost only the word `Basic`, and a list of cookies in JSON only its first item.
Others stayed whole, such as `Authorization: Token x`, `user[password]=x`, Ruby's `"password"=>"x"`, `db.pwd`, gRPC's `token-bin` and a private key in PEM.
In the other direction, a call to `auth-token:8080` went to the node `auth-token:REDACTED`, and `http://auth-token:8080/x` lost its port and path.

**Cause.** A header's value of several words was known only after a colon, and any name with a dash before a colon was taken for a header's.

**Fix.** One function finds such a value after a colon or an equals sign. A name that follows a slash or a colon is no header's.
Any other needs a header's capital letter or `x-`, or a value that looks like a key. The remaining spellings each have a short rule, and the [manual](../../docs/reference/ingest.md#credentials) lists them.

A later test found Redis's `AUTH x` and `HELLO 3 AUTH user x`. They are blanked only under `db.statement` and `db.query.text`, since a rule for every text would damage a message such as `AUTH failed`.
In a pipeline the search ends at the first command that does not open a connection, since a line of SQL may start with a table named `auth` (`TestAPasswordInARedisCommand`).

**Not done.** These still pass, since each needs knowledge of one product or would blank ordinary values: a token in a URL's path, OAuth's `code`, a vendor's own header such as `x-honeycomb-team`,
Redis's `CONFIG SET requirepass x`, `mysql -px`, `curl -u`, and a map in JSON under the name `credentials`. Harmless text is still blanked under a key such as `payment.token`, and in `a.token=b.token` or `unexpected token: '<'`.

**Cost.** On a busy machine, a payload in JSON took 0.9 ns a byte before and 1.0 to 1.3 ns after, in three alternating runs each. The parser took 278 to 370 ns for a span of reference traffic before, and 276 to 414 ns after.

**Tests.** `TestKeysOfCredentials`, `TestCredentialsWithinTexts` and `TestABooleanAsTextIsNoCredential` in `internal/span/redact`.
