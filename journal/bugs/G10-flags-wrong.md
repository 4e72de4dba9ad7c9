# G10: flags are missing or false

**Status:** open.

**Found by** a model's reading of this journal ([record-values](../record-values.md), [coarsening](../coarsening.md), [fault-check](../fault-check.md)).

**How it shows.** All of a window's 60 values regenerate as placeholders. A span that comes once, 20 minutes late, marks its window as perhaps counted twice.

**Cause.** Opaque values that do not recur are taken for identifiers (`model/values`). Marks and flags go by what might have happened, and an offender's callers pay for its trees.

**Tests.** Expected to fail: `TestSixtyValuesAreKeptOrFlagged` in `internal/model/values`. No test shows innocent services, the other false marks, and a false warning about fingerprint files.

## A late span that came once: fixed

Fingerprints now [stay for two days](../remembering-spans.md), so the region knows that such a span is new. It marks a window only if some of its fingerprints have had to go.
`TestALateSpanThatCameOnceMarksNoWindow` and `TestLateSpansAndRunningBadClocksMarkNothing` in `test/sim` show it.
