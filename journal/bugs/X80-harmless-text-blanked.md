# X80: harmless text that looks like a login or a JSON Patch is blanked

**Status:** open.

**Found by** a model's test of the fix of [X70](X70-oracle-login-and-json-patch.md).

**How it shows.** Some harmless text is blanked in spans, such as `connect users/bob@example.com`, or a `value` beside `"path":"/oauth/token"`.

**What was tried.** Nothing yet.

**Tests.** None yet that is expected to fail.
