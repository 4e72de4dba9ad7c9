# X1033: six more spellings of listed credentials are kept

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A leak. Plain use is enough, but none of these forms is common.

**Promise.** The table in `ingest.md`.

**How it showed.** `PASSWORD $$x$$`; the old password in `IDENTIFIED BY 'a' REPLACE 'x'`; the second in `ACL SETUSER u >a >x`; `/password:x`; a command line with zero bytes between its arguments; and a multipart form's part `name="password"`.

**Cause.** `span/redact` has no rule for them.

**Runs.** `credentials_in_more_forms`: 3 of 3 runs.

**Tests.** `intake/credentials_in_more_forms` is expected to fail.
