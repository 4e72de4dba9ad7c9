# K720: `check` waited for calls that another region had only counted

**Status:** fixed. No release had it.

**Found by** a model's reading of how `check` excuses calls in a flood.

**How it showed.** If a window's calls were short and had the mark `other-end-counted`, `check` asked again until its whole wait was over. Later windows then had no time left for their joins.

**Cause.** It asks again under any mark but those that it knows to last, and that one was missing from the list.

**Fix.** It is in the list.

**Tests.** `TestNoWaitForCallsWhoseOtherEndWasOnlyCounted` in `internal/tools/check`.

## The rest of that reading

The reader had written none of it. Is the excuse narrower than the mark? It is. The mark covers every edge of its window. `check` excuses a missing call only while the callee, or the caller in that window or an adjoining one, has a counted span left,
each span excuses one call, the answer must have the mark, and no edge may have a call too many.

It is still loose, in two ways. Any counted span will do, since a window does not say how many were servers or clients. And a call whose two ends were both counted gives two excuses.
So where a service has three spans for each request, and a third of its traces are only counted, none of its calls is required. A tighter bound needs the counted spans by kind, which no route gives.
