package audit

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// joinedShare is the least share of calls that must be joined to their callers.
const joinedShare = 0.99

// dueBy returns the time up to which acknowledged spans of a window must show: half the grace after the end of the
// unbroken run of whole windows that it begins.
func (j *judge) dueBy(whole map[int64]bool, start time.Time) time.Time {
	end := start.Add(j.Window)
	for whole[start.UnixNano()] && whole[end.UnixNano()] {
		end = end.Add(j.Window)
	}
	return end.Add(j.Grace/2 - clockSlack)
}

// shows returns the rows to which a view adds an item.
func shows(view string, item *Item) []*Item {
	switch view {
	case profileView:
		return []*Item{item, {Operation: profileNanos, Count: item.Count * int64(samplePeriod)}}
	case totalsView:
		return append(shows(profileView, item), &Item{Operation: profileCount, Count: 1})
	case edgesView:
		if item.Caller == "" {
			return nil
		}
		return []*Item{{Operation: item.Caller, Count: 1, Failed: item.Failed}}
	case rowsView, exportRowsView:
		return []*Item{{Operation: item.Dimensions.row(item.Operation), Count: 1, Failed: item.Failed, Duration: item.Duration}}
	case searchView:
		return []*Item{{Operation: item.Operation, Count: 1, Failed: item.Failed}}
	}
	return []*Item{item}
}

// bounds returns, for each row, what must be in an answer and what can be.
func (j *judge) bounds(p Poll, a Answer) (must, may map[string][]*Item) {
	whole := map[int64]bool{}
	for _, w := range p.Windows {
		if w.Region == a.Region {
			whole[w.Start.UnixNano()] = w.whole()
		}
	}
	must, may = map[string][]*Item{}, map[string][]*Item{}
	for _, row := range a.Rows {
		may[row.Operation] = nil
	}
	exact := p.Final && !j.MayLose
	for start := a.From; start.Before(a.To); start = start.Add(j.Window) {
		due, marked, gap := j.dueBy(whole, start), a.marks(start), a.lacks(start)
		_, flagged := j.declared[a.cell(start)]
		optional := flagged && a.View == edgesView // joins may be given up, unlike counts
		for _, item := range j.cells[a.cell(start)] {
			survives := p.Final && !j.mayBeDestroyed(item) && (!gap || a.View != promView) // which leaves out lost windows
			for _, shown := range shows(a.View, item) {
				if item.Sent.Before(a.Answered) && (!gap || exact || survives && !item.Acked.IsZero()) {
					may[shown.Operation] = append(may[shown.Operation], shown)
				}
				if !item.Acked.IsZero() && !optional && (exact || survives || !marked && (p.Final || item.Acked.Before(due))) {
					must[shown.Operation] = append(must[shown.Operation], shown)
				}
			}
		}
	}
	return must, may
}

// checkAnswer holds each row within its bounds.
func (j *judge) checkAnswer(p Poll, a Answer) {
	must, may := j.bounds(p, a)
	exact := p.Final && !j.MayLose
	if a.Withheld > 0 && !j.MayCoarsen {
		j.fail(NothingInvented, "%s: %v: %d spans have lost the value of their row, with no cause", p.Center, a, a.Withheld)
	}
	if len(a.Invented) > 0 {
		j.fail(NothingInvented, "%s: %v: %d times, as in: %s", p.Center, a, len(a.Invented), a.Invented[0])
	}
	if a.View == edgesView {
		j.checkUnseen(p, a, may)
		j.checkAllJoined(p, a)
	}
	for operation := range may {
		got, low, high := a.row(operation), measure(operation, must[operation]), measure(operation, may[operation])
		text := fmt.Sprintf("%s: %v: %s has %s; %d to %d were due, with %d to %d errors; %s",
			p.Center, a, operation, a.describeRow(operation), low.Count, high.Count, low.Errors, high.Errors, a.caveats())
		short := exceeds(low, got)
		switch a.View {
		case edgesView: // a caller may be due later than its callee, and the gate is for the run as a whole
			short = exact && a.To.Sub(a.From) > j.Window && float64(got.Count) < joinedShare*float64(low.Count)
		case searchView:
			short = low.Count > 0 && len(a.Rows) == 0
		}
		switch {
		case exceeds(got, high) && j.MayLose && warnsOfRepeats(a):
		case exceeds(got, high), len(slices.DeleteFunc(slices.Clone(a.Rows), func(r Row) bool { return r.Operation != operation })) > 1:
			j.fail(NeverMore, "%s", text)
		case short && exact:
			j.fail(NothingLost, "%s", text)
		case short:
			j.fail(NeverLess, "%s", text)
		case !a.hasPercentiles() || j.MayLose && len(a.Incomplete) > 0:
		case got.Count == high.Count: // at either bound, the count shows which spans are in
			j.checkPercentiles(p, a, got, high)
		case got.Count == low.Count:
			j.checkPercentiles(p, a, got, low)
		}
	}
}

// checkUnseen wants no call counted both from its caller and from a caller that was not seen.
func (j *judge) checkUnseen(p Poll, a Answer, may map[string][]*Item) {
	got, high := a.Unseen, measure("", slices.Concat(slices.Collect(maps.Values(may))...))
	for _, row := range a.Rows {
		got.Count, got.Errors = got.Count+row.Count, got.Errors+row.Errors
	}
	if a.Unseen.Count > 0 && exceeds(got, high) && (!j.MayLose || !warnsOfRepeats(a)) {
		j.fail(NeverMore, "%s: %v has %d calls with %d errors, %d of them from a caller that was not seen; at most %d with %d were sent",
			p.Center, a, got.Count, got.Errors, a.Unseen.Count, high.Count, high.Errors)
	}
}

// checkAllJoined wants every call whose two spans were acknowledged, in the last answer about a run that has no mark and no flag.
func (j *judge) checkAllJoined(p Poll, a Answer) {
	if !p.Final || a.To.Sub(a.From) == j.Window || len(a.Gaps)+len(a.Incomplete)+len(j.declared) > 0 {
		return
	}
	acked := map[[2]string]bool{}
	for _, item := range j.Items {
		if !item.Acked.IsZero() {
			acked[[2]string{item.Trace, item.Service}] = true
		}
	}
	calls := map[string]int64{}
	for start := a.From; start.Before(a.To); start = start.Add(j.Window) {
		for _, item := range j.cells[a.cell(start)] {
			if !item.Acked.IsZero() && acked[[2]string{item.Trace, item.Caller}] {
				calls[item.Caller]++
			}
		}
	}
	for caller, want := range calls {
		if got := a.row(caller).Count; got < want {
			j.fail(NothingLost, "%s: %v has %d of %d calls from %s, and no mark", p.Center, a, got, want, caller)
		}
	}
}

func (q Question) hasPercentiles() bool {
	return q.subject().View == operationsView || q.subject().View == rowsView
}

func (q Question) regenerates() bool { return q.View == exportView || q.View == exportRowsView }

// checkPercentiles allows a larger error only where a window declares it.
func (j *judge) checkPercentiles(p Poll, a Answer, got, want Row) {
	limit := j.MaxError
	for start := a.From; start.Before(a.To); start = start.Add(j.Window) {
		limit = max(limit, j.declared[a.cell(start)])
	}
	if off(got.P50, want.P50, limit) || off(got.P99, want.P99, limit) {
		j.fail(BoundedError, "%s: %v: got %+v, sent %+v", p.Center, a, got, want)
	}
}

// exceeds reports whether x has more errors, or more successes, than y.
func exceeds(x, y Row) bool { return x.Errors > y.Errors || x.Count-x.Errors > y.Count-y.Errors }

func off(got, want time.Duration, limit float64) bool {
	return math.Abs(float64(got-want)) > limit*float64(want)
}

// warnsOfRepeats is true of an answer that says that it may count some spans twice.
func warnsOfRepeats(a Answer) bool {
	return slices.ContainsFunc(a.Incomplete, func(r Run) bool { return strings.Contains(r.Reason, "twice") })
}

// checkMarks holds an answer's marks against the lists that came before and after it.
func (j *judge) checkMarks(p, next Poll, a Answer) {
	allGaps := true
	for start := a.From; start.Before(a.To); start = start.Add(j.Window) {
		before, after := p.window(a.Region, start), next.window(a.Region, start)
		unsealed := a.Answered.Before(start.Add(j.Window + j.Grace - clockSlack))
		gap := unsealed || after.State == "pending" || before.State == "lost" && after.State == "lost"
		amiss := before.State == "lost" || p.Final && !before.whole() || len(before.Incomplete) > 0 && len(after.Incomplete) > 0
		if gap && !covers(a.Gaps, start) || amiss && !a.marks(start) {
			j.fail(GapsShown, "%s: %v does not show what is amiss with %v; %s", p.Center, a, before, a.caveats())
		}
		// The list counts only spans, so a lost window with none may still have profiles, or calls that were joined.
		empty := before.State == "lost" && after.State == "lost" && before.Spans+after.Spans == 0 &&
			!slices.Contains([]string{profileView, totalsView, edgesView}, a.View)
		allGaps = allGaps && (a.lacks(start) || empty)
	}
	if allGaps && len(a.Rows) > 0 {
		j.fail(GapsShown, "%s: %v draws %+v in a gap", p.Center, a, a.Rows)
	}
}

// measure is the naive oracle: exact counts, and nearest-rank percentiles.
func measure(operation string, items []*Item) Row {
	row := Row{Operation: operation}
	var durations []time.Duration
	for _, item := range items {
		durations = append(durations, item.Duration)
		if row.Count += item.Count; item.Failed {
			row.Errors++
		}
	}
	slices.Sort(durations)
	row.P50, row.P99 = rank(durations, 50), rank(durations, 99)
	return row
}

func rank(sorted []time.Duration, percent int) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)*percent+99)/100-1]
}
