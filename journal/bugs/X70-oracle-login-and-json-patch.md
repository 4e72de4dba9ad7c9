# X70: an Oracle password, and a secret in a JSON Patch, are stored and shown

**Status:** fixed.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** `scott/PASSWORD@//host:1521/service` was in real traces and in the export, though the manual promises to blank Oracle's logins. So was the `value` of `{"op":"replace","path":"/db/password","value":"…"}`.

**Cause.** The scanner knew only JDBC's form of that login, and only `name`, `key` and `header` as fields that name a value.

**Fix.** `user/password@` loses its password if the server is written as only Oracle's is: `//host`, `tcps://`, a descriptor, or a host with a port and a service.
Before a bare alias it does so only in a connection string, after `CONNECT`, or among the arguments of `sqlplus` and five other tools. Their first argument needs no server at all.
A `path` names its `value`, in text and in maps, also when the secret name is not the path's last part.

**An option that lost.** Blanking every `a/b@c` would have taken `actions/checkout@v4`, `library/nginx@sha256:…` and `users/bob@example.com`, and in a span's name that merges operations.

**What cannot be known.** `scott/tiger@ORCL` in a sentence has just that form, and stays.

**Resends.** Since [L7](L7-differ-only-in-a-credential.md), spans without ids and profiles are identified by what was sent, so new rules do not change them.
A fingerprint also has the service's name. Where that is blanked, the fingerprint of the name as it was sent already travels with the span ([L15](L15-resend-across-upgrade.md)), and is the one that 1672ed94 stored.
That fails only for a service whose own name has both an Oracle login and a credential of another kind. Stored data is blanked by the same scanner as it is read.

**Tests.** `TestOraclesLoginLosesItsPassword` and `TestAJSONPatchLosesTheValueOfASecretPath` in `internal/span/redact`.

**Wrong at first.** Every `@` within 256 bytes of a slash was tried, so a megabyte of `a/@=` took 7.3 s. Only the first four are now, and the worst text that we made takes 0.34 s, against 0.13 s for a megabyte of `password`.
