# Q65: a search denied an array whose key is a dimension

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** Jaeger showed a tag as `["acme"]`. Once its key was a dimension, a search for that text found no regenerated trace, with no warning. The fix's test found the same for the last elements of an array of over 256 bytes.

**Cause.** A row was ruled out unless its dimension contained the text. That of an array is its elements, joined by commas and cut short.

**Fix.** An array's text rules a row out only if the dimension lacks one of its strings, and an array that was cut rules nothing out. The attributes then decide, as for any other key.

**Wrong at first.** A value that was cut passed for an array only if it had a comma. An independent test of the fix, run by a model, gave it a first element of 300 bytes. No cut value rules a text out now.

**Tests.** `TestASearchFindsAnArrayThatIsADimension` in `internal/center` failed before.
