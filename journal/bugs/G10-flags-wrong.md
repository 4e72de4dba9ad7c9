# G10: flags are missing or false

**Status:** open for long values, innocent services and some false marks.

**Found by** a model's reading of this journal ([record-values](../record-values.md), [coarsening](../coarsening.md), [fault-check](../fault-check.md)).

**How it shows.** All of a window's 60 values regenerated as placeholders. A span that comes once, 20 minutes late, marks its window as perhaps counted twice.

**Cause.** Opaque values that do not recur are taken for identifiers (`model/values`). Marks and flags go by what might have happened, and an offender's callers pay for its trees.

**Tests.** Expected to fail: `TestSixtyLongValuesAreKeptOrFlagged` in `internal/model/values`. No test shows innocent services and the other false marks, and neither was tried.

## Few values after many: fixed

Intake now keeps the first 160 new values of each key in each window of the spans, even while the key is closed. That is more than the 100 that a model promises, since a value can count as new twice.
A flag was no way out: it would have fallen on the last window of every load, and on every id in a quiet service.

By arithmetic, a reference region's three edges spell out about 1.6 million ids a minute that they left out before, of 60 million. That cost was not measured.
Values of over 256 bytes are left to their limits on bytes, as every service that records payloads would otherwise send them all.
`TestAWindowsFewValuesAreKeptAfterABusyOne` in `internal/model/values` shows it. The earlier test gave both of its windows' spans one time, which intake cannot tell apart.

The warning that a fingerprint file cannot be read is no longer logged for a read that was cancelled. No test shows that.

## A late span that came once: fixed

Fingerprints now [stay for two days](../remembering-spans.md), so the region knows that such a span is new. It marks a window only if some of its fingerprints have had to go.
`TestALateSpanThatCameOnceMarksNoWindow` and `TestLateSpansAndRunningBadClocksMarkNothing` in `test/sim` show it.
