# X15: credentials that begin with a colon, or hold an escaped separator, are not blanked whole

**Status:** fixed. It is what the fix of X11 left.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it showed.** `token::a` is left as it is. In a text that was escaped as a whole, a value ends at its syntax's own separator. Release c298602d blanked both whole.

**Cause.** The scanner took every `::` for a path in code, as in `token::refresh`. In an escaped query it took every `&` and `#` for the value's end.

**Fix.** After `::` a value is judged as after one colon, unless it is written like a function or goes on as code does. In an escaped query, a separator ends the value only if another parameter follows.

**Cost.** In a text that is no name, a path such as `token::decode64` loses its last part. Release c298602d kept it, but kept `password::hunter22` too.

**Wrong at first.** `Token::fromBase64` was blanked, since the rule for joined words wants a mark before digits. So was `Token::Utf8Error`; a path whose two parts begin with capitals now stays, outside brackets.
That keeps `Password::SEKRET1` too. No format that clients write separates a name from its value with two colons, so that takes a password that begins with a colon and a capital, after a name with a capital and no space. It has the form of `Secret::SHA256`.

**Tests.** `TestACredentialThatBeginsWithAColonIsBlanked` and `TestACredentialWithAnEscapedSeparatorIsBlankedWhole` in `internal/span/redact` failed before.
