# X15: credentials that begin with a colon, or hold an escaped separator, are not blanked whole

**Status:** fixed. It is what the fix of X11 left.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it showed.** `token::a` is left as it is. In a text that was escaped as a whole, a value ends at its syntax's own separator. Release c298602d blanked both whole.

**Cause.** The scanner took every `::` for a path in code, as in `token::refresh`. In an escaped query it took every `&` and `#` for the value's end.

**Fix.** After `::` a value is judged as after one colon, unless it is written like a function or goes on as code does. In an escaped query, a separator ends the value only if another parameter follows.

**Cost.** In a text that is no name, a path such as `token::decode64` loses its last part. Release c298602d kept it, but kept `password::hunter22` too.

**Wrong at first.** `Token::fromBase64` was blanked, since the rule for joined words wants a mark before digits. So was `Token::Utf8Error`; a path whose two parts begin with capitals now stays, outside brackets.
That keeps `Password::SEKRET1` too, which has the form of `Secret::SHA256`.
We first argued that no format separates a name from its value with two colons. An independent test, run by a model, refuted that with LDIF's `userPassword:: …`, and showed that keys such as `ApiKey::AB12CD34EF56GH78` stayed.
Those are now blanked: a path has no space after its colons, no dash in its first part, and at most one run of digits in its second. That costs a few paths outside names, such as `Password::Argon2id`, which look like passwords.

**Tests.** `TestACredentialThatBeginsWithAColonIsBlanked` and `TestACredentialWithAnEscapedSeparatorIsBlankedWhole` in `internal/span/redact` failed before.
