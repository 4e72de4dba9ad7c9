# W240: a short outage marks up to a day of sound windows, and loses its own mark

**Status:** fixed. It came with the fix of [W103](W103-outage-and-quiet-late-service.md), and was in no release.

**Found by** an independent test of that fix on real processes, run by a model.

**How it showed.** A region had five stragglers a window, each late by a random time. After an outage of some seconds every earlier window was marked for late spans, and no window said that the region was down.
A backfill that had ended, and a job that was not due, also had their whole reach marked.

**Cause.** Two spans that were equally late by chance made a usual lateness, which was then expected for as long again as lay between them.
A record holds 16 notes, and past that its oldest two were joined, whatever their reasons. The oldest was the outage's own, and the next was the furthest back, so the joined note covered everything between.

**Fix.** A lateness must be frequent, or keep a schedule by which it is due (`habit` in `ledger/outages.go`). Past 16 notes, the nearest two of one reason are joined. See [the options and figures](../outage-marks.md).

**Cost.** The windows of scattered stragglers that an outage refuses have no mark, as in 1672ed94.

**Tests.** Four cases of `TestAnOutageMarksTheWindowsThatAModelUsuallyAddsTo` in `internal/center/ledger` failed before, and so did `TestAnOutageWithManyLagsKeepsItsOwnMarkAndSparesTheWindowsBetween`.
