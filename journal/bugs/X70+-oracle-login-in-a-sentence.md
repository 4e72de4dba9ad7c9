# X70+: an Oracle password before a bare alias is stored

**Status:** fixed.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** `logon denied for scott/PASSWORD@ORCL` keeps its password.

**Cause.** It has the form of `actions/checkout@v4`. No rule blanks every such login and nothing else, but an Oracle error code in the same text could decide some.

**Fix.** One of Oracle's error codes, or the words "logon denied", within 256 characters of the login now decides. With no such sign, `scott/tiger@ORCL` and `actions/checkout@v4` are the same form, so no rule can blank one and keep the other. The manual lists what is needed.

**Tests.** `TestRarerSpellingsOfCredentials` in `internal/span/redact`.
