# X80: harmless text that looks like a login or a JSON Patch is blanked

**Status:** open. No fix can exist that blanks every such secret.

**Found by** a model's test of the fix of [X70](X70-oracle-login-and-json-patch.md).

**How it shows.** Some harmless text is blanked in spans, such as `connect users/bob@example.com`, or a `value` beside `"path":"/oauth/token"`.

**Why no fix can exist.** `CONNECT users/bob@example.com` is, to the letter, how SQL*Plus logs in the user `users` with the password `bob` at the alias `example.com`. And `{"path":"/oauth/token","value":"…"}` is how a patch sets a token, or how a store of secrets is told one.
Any rule that keeps the harmless text keeps the secret too, and a stored secret is the greater harm.

**Tests.** None can show it, since `TestOraclesLoginLosesItsPassword` and `TestAJSONPatchLosesTheValueOfASecretPath` want texts of the same form blanked.
