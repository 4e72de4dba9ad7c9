# X11: punctuation within a credential ends its blanking

**Status:** fixed.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it showed.** After the fix of [X1](X1-credentials-in-listed-forms.md), exports had all or part of credentials that c298602d blanked: after a literal `\n` or `\t` within quotes, after `]:` or `}/` within brackets, after `<` in XML, in cookies with JSON or `$Version`, and in a Digest header within quotes. The author of that fix had listed most of these.

**Cause.** The scanner took each such character for the end of the value, whatever followed it.

**Fix.** A value keeps the brackets and quotes that it opens itself. Other punctuation, or an escaped line end, ends it only if what follows looks like another item or line.

**Cost.** Where a sentence follows an escaped line end, its first word is blanked with the credential. A `Cookie:` or `Authorization:` without quotes in braces loses the rest of its line, as in c298602d.

**What it left** was [X15](X15-credentials-that-look-like-code.md), which is fixed.

**Tests.** `TestWhatTheFormerRulesBlankedIsStillBlanked` compares both sets of rules. It and `TestPunctuationInACredentialCostsNothingAroundIt` are in `internal/span/redact`.
