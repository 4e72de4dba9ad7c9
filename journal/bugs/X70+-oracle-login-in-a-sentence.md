# X70+: an Oracle password before a bare alias is stored

**Status:** open. It is what the fix of [X70](X70-oracle-login-and-json-patch.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** `logon denied for scott/PASSWORD@ORCL` keeps its password.

**Cause.** It has the form of `actions/checkout@v4`. No rule blanks every such login and nothing else, but an Oracle error code in the same text could decide some.

**Tests.** `TestOraclesLoginLosesItsPasswordInASentence` in `internal/span/redact` is expected to fail.
