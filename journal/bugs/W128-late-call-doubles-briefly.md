# W128: a late call counts twice until it is joined

**Status:** open. It is what the fix of W87 left.

**Found by** a model, while it made that fix.

**How it shows.** A server's span comes after its window was delivered. Until its model is joined, that window has the call from its client and again from `(caller not seen)`, with no mark. The mark comes after two windows and 20 s at most.

**Cause.** A model's record says which windows it adds spans to, but not which of those have cut calls. Marking all of them at once would mark many right windows at every delivery.

**Not tried.** The record could list the windows in which its model has a request that lacks its parent.

**Tests.** Expected to fail: `TestALateCalleesWindowIsRightOrMarkedAtOnce` in `internal/center`.
