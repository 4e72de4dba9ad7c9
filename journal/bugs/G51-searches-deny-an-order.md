# G51: four ways in which a search denied a trace that existed

**Status:** fixed. No release had it.

**Found by** a model's trial of b28d206d as a new user, and by reading its search against [D58+](D58+-real-traces-decoded-uncharged.md).

| How it showed | Cause | Fix |
|---|---|---|
| An order that had been opened, and had since left the ring, was not found by the UI or `search`. TraceQL found it | Only TraceQL went on in the center's stored traces | Both do, and read the recalled traces first, since the time for stored traces is short |
| TraceQL without a range gave 200 and "3 of 3 jobs" for an order older than the rings | No range was taken to mean what the rings hold | It means all time, so the answer is the 404 with the reasons |
| The refusal of `link:traceID` advised `span.link:traceID`, which matched nothing | Every unknown word was taken for an attribute without its scope | TraceQL's own fields get no such hint, and one that is written as an attribute is refused |
| TraceQL found no span of a very large trace | It matched `Part.Traces`, which lacks the spans that stay encoded | It matches every piece, and holds only the rows that it shows |

**Cost.** A search that finds nothing in rings which do not cover its range takes up to 5 s more.

**Tests.** `TestAnOrderThatWasOpenedIsFoundOnceTheRingsHaveLostIt` and `TestTraceQLMatchesEverySpanOfAVeryLargeTrace` in `internal/span/exact`, `TestASearchWithoutARangeSaysHowFarTheRingsReach` in `internal/center/grafana/tempo`, and `TestAMistakeIsNamedWithItsPlace` in `internal/span/search/traceql`. All failed before.
