# Q19: Attributes counts a request once for each nested server span

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** It had 200 errors of 400, where By value had 100 of 200.

**Cause.** Every server span was taken for a request.

**Fix.** An operation whose spans are all nested is left out. If one has both kinds, the model cannot tell whose a value is, and the row is marked "all spans".

**Tests.** `TestAttributesCountARequestOnce` in `internal/center/webui`. The first to show it was `pages/attributes_count_nested` in `test/cases`.
