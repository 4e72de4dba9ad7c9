# X12: the scanner blanks harmless texts that c298602d kept

**Status:** fixed.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it showed.** Exports had `REDACTED` in GraphQL's `password: $password`, in "Authorization: User not allowed", in `/author?code=` and `state=CA&code=`, and in `--driver mysql -port`.

**Cause.** The forms that the fixes of X1 and N9+ added went by loose signs.

**Fix.** A variable with a credential's name, a sentence, an author, a state of two capitals, and a product that a flag chooses are no such signs.
Texts that may be either, such as `pass = 12` or a line `token: bucket`, are still blanked.

**Test.** `TestWhatOnlyResemblesTheNewerFormsStays` in `internal/span/redact`.
