# X1033: six more spellings of listed credentials are kept

**Status:** fixed.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A leak. Plain use is enough, but none of these forms is common.

**Promise.** The table in `ingest.md`.

**How it showed.** `PASSWORD $$x$$`; the old password in `IDENTIFIED BY 'a' REPLACE 'x'`; the second in `ACL SETUSER u >a >x`; `/password:x`; a command line with zero bytes between its arguments; and a multipart form's part `name="password"`.

**Cause.** `span/redact` has no rule for them.

**Runs.** `credentials_in_more_forms`: 3 of 3 runs.

**Fix.** Each form has a rule. A zero byte is read as a space, in the one place that decodes characters, so every rule for command lines takes it. `ACL SETUSER` also loses passwords that it removes with `<`. A flag with a slash needs a sign of Windows or a value that looks like a key, because a route such as `/token:refresh` has the same form.

**Tests.** `TestRarerSpellingsOfCredentials` in `internal/span/redact`. Without this fix and that of X70+, 25 of its texts fail. The script is `intake/credentials_in_more_forms`.

**What the first fix broke.** A model-run tester of credentials found five regressions, which are fixed. The loop over the rules of `ACL SETUSER` skipped the text between them, so a `-a SECRET` there was stored, and it was quadratic: 32 KiB took 2.5 s (`acl_test.go`).
A zero byte inside a password ended it, so one now counts as a space only in a text that has one before a flag. Routes such as `/token:refresh_v2` were blanked. And the pattern for X70+ ran at every slash of a stack trace, which cost 6 to 14 times the CPU, and now about 1.5.
That tester also found `SET PASSWORD = 'a' REPLACE 'x'` and `RANDOM PASSWORD REPLACE 'x'`, which now have rules. An argument with a space in it still loses only its first word, as in any command line that was joined without quotes.
