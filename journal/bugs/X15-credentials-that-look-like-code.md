# X15: credentials that begin with a colon, or hold an escaped separator, are not blanked whole

**Status:** open. It is what the fix of X11 left.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it shows.** `token::a` is left as it is. In a text that was escaped as a whole, a value ends at its syntax's own separator. Release c298602d blanked both whole.

**Cause.** The scanner takes `::` for a path in code, as in `token::refresh`, and reads escaped text in its decoded form.

**Tests.** `TestACredentialThatBeginsWithAColonIsBlanked` in `internal/span/redact`.
