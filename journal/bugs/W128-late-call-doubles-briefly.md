# W128: a late call counts twice until it is joined

**Status:** fixed. It is what the fix of W87 left.

**Found by** a model, while it made that fix.

**How it shows.** A server's span comes after its window was delivered. Until its model is joined, that window has the call from its client and again from `(caller not seen)`, with no mark. The mark comes after two windows and 20 s at most.

**Cause.** A model's record says which windows it adds spans to, but not which of those have cut calls. Marking all of them at once would mark many right windows at every delivery.

**Fix.** The record lists the earlier windows to which its model adds a call from `(caller not seen)`. Those are marked until it is joined.
A late client span doubled its call in the same way. So the record also lists its late open calls, and their windows are marked meanwhile if some region has a fragment without a parent there.

**Considered.** Holding those rows back until the join would leave requests without their calls for as long. Whether the caller is in another region's reserve cannot be known before that region answers.

**Cost.** One more pass over each model's rows of calls.

**Tests.** `TestALateCalleesWindowIsRightOrMarkedAtOnce` and `TestALateCallersWindowIsMarkedUntilItIsJoined` in `internal/center`.
