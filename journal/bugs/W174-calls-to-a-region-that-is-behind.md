# W174: a rule reads calls to a region that is behind as unsteady

**Status:** partly fixed: the wrong readings that had no warning are gone, and those with a warning are open. Its high readings were part of [W101](W101-rule-repeats-a-window.md).

**Found by** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, written by a model.

## What is fixed

**How it showed.** If the callers or the callees of some calls always came late, a rule read those calls wrongly for one range after a cut, with no warning.
Over four windows of 30 calls, `increase` read 150 for 120, the count of server durations read half, or a tenth of the calls were from `(caller not seen)`. Part of this was left over from [W175](W175-late-failures-read-low.md).

We then crossed which region is cut, which end is late, a lateness of one to three windows, and seven cuts, with five rules each. Of those 420 rules, 121 had a wrong reading with no warning, and now none has.

**Cause.** A rule reads each join with some window, its turn. On time, that is the later of the two windows whose models bring the call's ends.
Around a cut the turn was guessed from the call's own window and from the time of the step, so some turns had two windows' joins and others none.

**Fix.** A step knows which models brought the ends of each change, so it now stores the turn (`sums/turns.go`). It has a part for each lateness, or for each turn if that takes fewer, and at most six.
Three guesses are gone: the wrapping of earlier windows onto a backlog's last ones, the dating of `Ahead` from the times of deliveries, and the excess that was carried forward from a backlog's start.

A late caller's call can be joined before the callee's region has reached its turn. If that region is overdue, the next run shows the call at once, as before.
The run after the cut leaves such calls out of the ranges that it makes up for, but not out of the newest, or steady calls would dip. So a failure can show twice if its turn is in that range, or in a `rate`.
One that is joined in the last minute or two before the region is overdue can wait until the region is back.

| Tried | Result |
|---|---|
| Dating the joins that were two or more windows ahead as `Ahead` was | Not built. By reasoning it is right only if the whole backlog comes at once |
| Removing `keepToRange` as well | [W163](W163-backlog-in-parts-hides-calls.md) came back, since a backlog at the sender is no matter of turns |
| Reading an early join only by its turn, or both at once and by its turn | The first hides failures during a cut, and the second read 7 failures twice |
| Adding to the last part when a record is full | That part could be of the same step, and the step then never committed. `TestTheFilesOfMergedWindowsDoNotCountAgain` showed it |

**Cost.** A step that comes out of its usual time writes up to six part files where it wrote one, and a record holds up to 64 parts where it held 32. Every step passes once more over its ends and its changes.
A step with over six kinds of lateness gives the rarest the turn of the nearest. Parts that an earlier build stored have no lateness, so they count with their own windows.

**Tests.** `TestCallsWithALateEndReadAsSteadyAfterACut` in `internal/center`.

## What is open

**How it shows.** Of 20 calls a window to a cut-off region, a rule over five windows read 12 and 16. While the region caught up, one over a window read 40. Each answer had a warning.

**Cause.** Such a call counts in its caller's region until it is joined, and then in its callee's. A rule reads each region at its own newest window, so it adds up two different times.
While the callee's region catches up, the caller's shows this minute's calls, and the callee's shows those of some minutes ago. An overdue region has no value, though the caller's range still lacks the calls that moved to it.

**What a fix needs.** A rule would have to read calls between two regions at the earlier of their times, and still show failed calls to a cut-off region at once. An open call does not say which region it went to, so the caller's region cannot hold back only those. That has not been tried.

**What the [exact counts](../exact-counts.md) change.** A span that is sent stays in its caller's region, and one that is received in its callee's, so rules that read those are steady. `TestWhatIsSentToARegionAndReceivedThereReadsAsSteadyWhileItIsBehind` shows that. The shipped rules read them.

**Tests.** Expected to fail: `TestCallsToARegionReadAsSteadyWhileItIsBehind` in `internal/center`.
