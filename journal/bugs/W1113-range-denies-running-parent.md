# W1113: a search denies a trace if one of its matching spans is still running at the range's end

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Wrong answer. traceql.md warns of this only for `rootName` and `rootServiceName`. Only jaeger.md says that a range goes by the spans' ends.

**Input.** Five jobs of 20 s, each with a call that fails in its first second. The range has the jobs' starts and the failures. The query is `{ name = "import" } >> { status = error }`, which has the form of the guide's example.

**Expected.** Five traces. Tempo takes every trace that overlaps the range.

**Got.** 200, no traces and no warning, though `{ status = error }` finds all five. The next range denies them too, since it lacks the failures. So does `&&`.

**Cause.** `Program.Match` in `span/search/program.go` puts a span in no set unless it ended within the range. The center's `matcher` has no such rule. So in a run whose range began before the rings did, two of the five were found among the stored traces.

**The kind.** The range is applied to each span's end, where the API that is being served applies it to the trace. Zooming in on an incident loses the longest requests first.

**Tests.** `public/range_denies_running_parent` is expected to fail.
