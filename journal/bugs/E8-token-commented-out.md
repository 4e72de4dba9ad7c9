# E8: a token that was commented out stayed valid

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** After its line became `# OLDTOKEN`, the token still got 200. A line `#` made `#` a token.

**Cause.** The space made the whole file malformed, which kept the earlier tokens. The fix of E5 would have kept it too, as its text was still in the file.

**Fix.** A line that starts with `#` is a remark, and remarks keep no token alive.

**Cost.** A token cannot start with `#`.

**Found in the fix,** by an independent test of it, run by a model. In a malformed file, a token stayed valid if its text was anywhere, as in `// OLD`. It must now begin a line.

**Tests.** `TestTokensFollowTheirFile` in `internal/node`.
