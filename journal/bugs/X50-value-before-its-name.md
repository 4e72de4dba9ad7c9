# X50: a credential survives in JSON whose value comes before its name

**Status:** fixed.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it showed.** `[{"value":"SECRET","name":"password"}]` was stored whole.

**Cause.** The scanner reads from left to right, and only looked for a value after a name.

**Fix.** At such a name it looks back for the value, over text that it has not searched so before. It does not read through further escapes there.

**Wrong at first.** It missed a space before the colon, and a value that is not the first entry.

**Tests.** `TestAValueThatComesBeforeItsNameIsBlanked` in `internal/span/redact` failed before.
