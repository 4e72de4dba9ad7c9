package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

var origin = time.Unix(1_800_000_000, 0).UTC()

func second(n int) time.Time { return origin.Add(time.Duration(n) * time.Second) }

var views = []string{operationsView, profileView, exportView, totalsView, edgesView, promView, searchView, rowsView, exportRowsView}

// honest is a faultless run of three windows, with a span and a profile each second. Poll 0 sees one window
// applied, polls 1 to 4 see two, and poll 5 is final. Each has an answer for every view of each window.
func honest() *Record {
	r := &Record{Terms: Terms{Window: time.Minute, Grace: 20 * time.Second, MaxError: 0.05}}
	for n := range 180 {
		at := second(n)
		r.Items = append(r.Items,
			&Item{Region: "r1", Service: "shop", Operation: "pay", End: at, Duration: time.Duration(1+n%60) * time.Millisecond,
				Failed: n%10 == 0, Count: 1, Sent: at, Acked: at, Caller: "web", Trace: fmt.Sprint(n / 2), Digest: uint64(n)},
			&Item{Region: "r1", Service: "shop", Operation: samples, End: at, Count: 5, Sent: at, Acked: at})
		r.Attempts = append(r.Attempts, Attempt{Region: "r1", Edge: fmt.Sprint("edge", n%3), First: at, Start: at, End: at, Outcome: Acked})
	}
	for i, n := range []int{90, 150, 160, 170, 180, 210} {
		p := Poll{Center: fmt.Sprint("center", i%2), Asked: second(n), Answered: second(n + 1), Final: i == final}
		for start := 0; start < 180; start += 60 {
			w := Window{Region: "r1", Start: second(start), State: "pending"}
			if start+80 < n {
				w.State, w.Spans, w.ModelBytes, w.AppliedAt = "applied", 60, 1000, second(start+81)
			}
			p.Windows = append(p.Windows, w)
			for _, view := range views {
				a := Answer{Question: Question{view, "r1", "shop", second(start), second(start + 60)}, Asked: second(n + 1), Answered: second(n + 2)}
				if a.Rows = honestRows(view); w.State == "pending" {
					makePending(&a)
				}
				p.Answers = append(p.Answers, a)
			}
		}
		r.Polls = append(r.Polls, p)
	}
	r.Recalls = []Recall{{Trace: "5", Asked: second(20), Answered: second(21), Digests: []uint64{11, 10}}}
	return r
}

const final = 5

func honestRows(view string) []Row {
	profile := []Row{{Operation: samples, Count: 300}, {Operation: profileNanos, Count: 3e9}, {Operation: profileCount, Count: 60}}
	switch view {
	case profileView:
		return profile[:2]
	case totalsView:
		return profile
	case edgesView:
		return []Row{{Operation: "web", Count: 60, Errors: 6}}
	case searchView:
		return []Row{{Operation: "pay", Count: 5}}
	case rowsView, exportRowsView:
		rows := honestRows(operationsView)
		rows[0].Operation = dimensions{}.row("pay")
		return rows
	}
	return []Row{{Operation: "pay", Count: 60, Errors: 6, P50: 30 * time.Millisecond, P99: 60 * time.Millisecond}}
}

func makePending(a *Answer) {
	a.Rows, a.Gaps = nil, []Run{{Start: a.From, End: a.To, State: "pending"}}
}

func (r *Record) answer(poll, window int, view string) *Answer {
	return &r.Polls[poll].Answers[window*len(views)+slices.Index(views, view)]
}

// row returns the first row of an answer about the first window.
func (r *Record) row(poll int, view string) *Row { return &r.answer(poll, 0, view).Rows[0] }

// markAll calls the first window incomplete in every answer.
func markAll(r *Record, reason string) {
	for _, p := range r.Polls {
		p.Windows[0].Incomplete = []string{reason}
		for i := range views {
			p.Answers[i].Incomplete = []Run{{Start: second(0), End: second(60), Reason: reason}}
		}
	}
}

// addSpan adds a span of the first window that no answer counts.
func addSpan(r *Record, acked time.Time) {
	r.Items = append(r.Items, &Item{Region: "r1", Service: "shop", Operation: "pay", End: second(5), Count: 1, Sent: second(5), Acked: acked})
}

func failEveryEdge(r *Record) {
	for n := 20; n < 30; n++ {
		r.Attempts[n].Outcome = Refused
	}
}

type damage struct {
	want   Rule // or none
	doctor func(*Record)
}

func TestDoctoredRecords(t *testing.T) {
	judgeEach(t, map[string]damage{
		"untouched":                       {"", func(*Record) {}},
		"a span twice, for a moment":      {NeverMore, func(r *Record) { r.row(1, operationsView).Count++ }},
		"a profile twice":                 {NeverMore, func(r *Record) { r.row(final, profileView).Count += 5 }},
		"a success counted as an error":   {NeverMore, func(r *Record) { r.row(final, operationsView).Errors++ }},
		"an invented operation":           {NeverMore, func(r *Record) { r.row(final, operationsView).Operation = "x" }},
		"data from a pending window":      {NeverMore, func(r *Record) { r.answer(0, 1, operationsView).Rows = []Row{{Operation: "pay", Count: 1}} }},
		"short at first, then right":      {NeverLess, func(r *Record) { r.row(0, operationsView).Count-- }},
		"empty, and called complete":      {NeverLess, func(r *Record) { r.answer(0, 0, profileView).Rows = nil }},
		"a late span misses its model":    {NeverLess, func(r *Record) { addSpan(r, second(100)) }},
		"a very late span never shows":    {NothingLost, func(r *Record) { addSpan(r, second(170)) }},
		"a regenerated span missing":      {NothingLost, func(r *Record) { r.row(final, exportView).Count-- }},
		"an unanswered span is absent":    {"", func(r *Record) { addSpan(r, time.Time{}) }},
		"a marked loss within the copies": {NothingLost, func(r *Record) { addSpan(r, second(5)); markAll(r, "lost") }},
		"a marked loss past the copies":   {"", func(r *Record) { loseMarked(r, second(0)) }},
		"a marked loss of what survived":  {NeverLess, func(r *Record) { loseMarked(r, second(60)) }},
		"a silent loss past the copies":   {NeverLess, func(r *Record) { addSpan(r, second(170)); r.MayLose = true }},
		"a repeat that is marked a loss": {NeverMore, func(r *Record) {
			markAll(r, "lost")
			r.MayLose, r.row(final, operationsView).Count = true, 61
		}},
		"an unanswered span comes and goes": {NeverBack, func(r *Record) { addSpan(r, time.Time{}); r.row(1, operationsView).Count++ }},
		"a stale center":                    {NeverBack, func(r *Record) { r.Polls[2].Windows[1].State = "pending" }},
		"a window applied again":            {NeverBack, func(r *Record) { r.Polls[final].Windows[0].AppliedAt = second(200) }},
		"a window skipped":                  {InOrder, func(r *Record) { r.Polls[1].Windows = slices.Delete(r.Polls[1].Windows, 1, 2) }},
		"a window listed twice":             {InOrder, func(r *Record) { r.Polls[1].Windows[1] = r.Polls[1].Windows[0] }},
		"applied out of order":              {InOrder, func(r *Record) { r.Polls[final].Windows[1].State = "pending" }},
		"applied before its seal":           {InOrder, func(r *Record) { r.Polls[0].Windows[1].State = "applied" }},
		"the first window is not listed":    {CarriesOn, func(r *Record) { r.Polls[final].Windows = r.Polls[final].Windows[1:] }},
		"a gap drawn as no traffic":         {GapsShown, func(r *Record) { r.answer(0, 2, profileView).Gaps = nil }},
		"a mark that one view lacks":        {GapsShown, func(r *Record) { markAll(r, "down"); r.answer(final, 0, exportView).Incomplete = nil }},
		"p99 is 6% off":                     {BoundedError, func(r *Record) { r.row(1, operationsView).P99 = 63600 * time.Microsecond }},
		"a regenerated p50 is 6% off":       {BoundedError, func(r *Record) { r.row(final, exportView).P50 = 28200 * time.Microsecond }},
		"an unmarked outage":                {OutagesMarked, failEveryEdge},
		"a marked outage":                   {"", func(r *Record) { failEveryEdge(r); markAll(r, "was down") }},
		"a final error":                     {OnlyRetryable, func(r *Record) { r.Attempts[7].Outcome = Rejected }},
		"no final answer":                   {CarriesOn, func(r *Record) { r.Polls = r.Polls[:final] }},
	})
}

func TestDoctoredViews(t *testing.T) {
	judgeEach(t, map[string]damage{
		"PromQL counts a span twice":         {NeverMore, func(r *Record) { r.row(1, promView).Count++ }},
		"PromQL lacks a span":                {NeverLess, func(r *Record) { r.row(0, promView).Count-- }},
		"PromQL's p99 is 6% off":             {BoundedError, func(r *Record) { r.row(0, promView).P99 = 63600 * time.Microsecond }},
		"PromQL differs from operations":     {NeverChanges, func(r *Record) { r.row(1, promView).P99 = 60600 * time.Microsecond }},
		"PromQL has a zero in a gap":         {GapsShown, func(r *Record) { r.answer(1, 2, promView).Rows = []Row{{Operation: "pay"}} }},
		"graphs that are held back":          {"", graphsEnd(60, 60, 120)},
		"a graph takes back a window":        {NeverBack, graphsEnd(120, 60)},
		"a graph ends 215 s ago":             {NeverLess, graphsEnd(-60)},
		"a graph is four minutes behind":     {NeverLess, graphsEnd(-120)},
		"a graph is held back too long":      {NeverLess, graphsEnd(-540)},
		"Jaeger does not warn of a gap":      {GapsShown, func(r *Record) { r.answer(1, 2, searchView).Gaps = nil }},
		"Jaeger finds a trace in a gap":      {NeverMore, func(r *Record) { r.answer(1, 2, searchView).Rows = honestRows(searchView) }},
		"Jaeger finds nothing":               {NeverLess, func(r *Record) { r.answer(1, 0, searchView).Rows = nil }},
		"a pprof's time is short":            {NothingLost, func(r *Record) { r.answer(final, 0, profileView).Rows[1].Count-- }},
		"a profile too many in totals":       {NeverMore, func(r *Record) { r.answer(1, 0, totalsView).Rows[2].Count++ }},
		"a sample too few in totals":         {NeverLess, func(r *Record) { r.row(0, totalsView).Count-- }},
		"a call twice":                       {NeverMore, func(r *Record) { r.row(1, edgesView).Count++ }},
		"a call with and without its caller": {NeverMore, func(r *Record) { r.answer(1, 0, edgesView).Unseen.Count++ }},
		"a call that waits for its caller":   {"", func(r *Record) { r.row(0, edgesView).Count--; r.answer(0, 0, edgesView).Unseen.Count++ }},
		"one call of 180 unjoined":           {"", joined(179)},
		"two calls of 180 unjoined":          {NothingLost, joined(178)},
		"unjoined calls in a flagged window": {"", func(r *Record) { joined(178)(r); r.Polls[final].Windows[0].Coarsened = []Coarsening{{Service: "shop"}} }},
		"a row twice":                        {NeverMore, func(r *Record) { r.answer(1, 0, operationsView).Rows = slices.Repeat(honestRows(operationsView), 2) }},
		"p50 off beside an absent span":      {BoundedError, func(r *Record) { addSpan(r, time.Time{}); r.row(0, exportView).P50 /= 2 }},
		"unjoined calls in a window that lost only traits": {NothingLost, func(r *Record) {
			joined(178)(r)
			r.Polls[final].Windows[0].Coarsened = []Coarsening{{Service: "shop", GaveUp: []string{lostTraits}}}
		}},
		"an error that a window declares": {"", func(r *Record) {
			r.Polls[final].Windows[0].Coarsened, r.row(0, exportView).P50 = []Coarsening{{Service: "shop", Error: 0.1}}, 28*time.Millisecond
		}},
		"an error declared for another": {BoundedError, func(r *Record) {
			r.Polls[final].Windows[0].Coarsened, r.row(0, exportView).P50 = []Coarsening{{Service: "web", Error: 0.1}}, 28*time.Millisecond
		}},
		"a bad clock that is not listed": {CarriesOn, func(r *Record) { addSpan(r, second(5)); r.Items[len(r.Items)-1].Service = skewed }},
	})
}

// graphsEnd adds graphs that reach the present, while two windows are applied, and end at the given seconds.
func graphsEnd(ends ...int) func(*Record) {
	return func(r *Record) {
		for i, end := range ends {
			r.Graphs = append(r.Graphs, Graph{Question{promView, "r1", "shop", second(-600), second(180)}, "center0", second(155 + 2*i), second(156 + 2*i), second(end)})
		}
	}
}

func TestAnUnmarkedRunMustHaveEveryCall(t *testing.T) {
	withCallers := func(calls int64, doctor func(r *Record, caller *Item)) func(*Record) {
		return func(r *Record) {
			for n := range 90 {
				r.Items = append(r.Items, &Item{Region: "r1", Service: "web", Trace: fmt.Sprint(n), End: second(0), Sent: second(0), Acked: second(0)})
			}
			r.Recalls = nil
			joined(calls)(r)
			doctor(r, r.Items[len(r.Items)-1])
		}
	}
	judgeEach(t, map[string]damage{
		"every call":                  {"", withCallers(180, func(*Record, *Item) {})},
		"one is missing":              {NothingLost, withCallers(179, func(*Record, *Item) {})},
		"its caller was not answered": {"", withCallers(179, func(_ *Record, caller *Item) { caller.Acked = time.Time{} })},
		"it is not joined yet": {"", withCallers(179, func(r *Record, _ *Item) {
			answers := r.Polls[final].Answers
			answers[len(answers)-1].Incomplete = []Run{{Start: second(120), End: second(180), Reason: "not joined yet"}}
		})},
	})
}

// joined adds a last answer with n of the run's calls.
func joined(n int64) func(*Record) {
	return func(r *Record) {
		a := *r.answer(final, 0, edgesView)
		a.To, a.Rows = second(180), []Row{{Operation: "web", Count: n, Errors: 18}}
		r.Polls[final].Answers = append(r.Polls[final].Answers, a)
	}
}

func TestDoctoredHistories(t *testing.T) {
	forget := func(r *Record) { r.Polls[2].Windows, r.Polls[2].Answers = nil, nil }
	pushBack := func(r *Record) {
		for n := 21; n < 30; n += 3 {
			r.Attempts[n].Outcome, r.Attempts[n].Detail = Refused, "the spool is full"
		}
	}
	judgeEach(t, map[string]damage{
		"an empty center answers":          {NeverBack, forget},
		"a rebuilt center answers":         {"", func(r *Record) { forget(r); r.Restores = []time.Time{second(155)} }},
		"one view calls a window pending":  {NeverBack, func(r *Record) { makePending(r.answer(2, 1, searchView)) }},
		"a window changes its epoch":       {NeverBack, func(r *Record) { r.Polls[final].Windows[0].Epoch++ }},
		"p50 changes with no delivery":     {NeverChanges, func(r *Record) { r.row(2, operationsView).P50 += time.Millisecond }},
		"a span appears with no delivery":  {NeverChanges, func(r *Record) { addSpan(r, time.Time{}); r.row(2, exportView).Count++ }},
		"an outage's mark is lifted":       {NeverBack, func(r *Record) { r.Polls[0].Windows[0].Incomplete = []string{"the region was down for 6 s"} }},
		"an absent node's mark is lifted":  {"", func(r *Record) { r.Polls[0].Windows[0].Incomplete = []string{"nodes were away"} }},
		"a view lacks a mark for a moment": {GapsShown, func(r *Record) { markAll(r, "down"); r.answer(1, 0, promView).Incomplete = nil }},
		"an overdue window is no gap": {GapsShown, func(r *Record) {
			r.Polls[2].Windows[1].State, r.answer(0, 1, edgesView).Answered, r.answer(0, 1, edgesView).Gaps = "pending", second(145), nil
		}},
		"one edge pushes back, unmarked": {OutagesMarked, pushBack},
		"one edge pushes back, marked":   {"", func(r *Record) { pushBack(r); markAll(r, "pushed back") }},
	})
}

func TestDoctoredRows(t *testing.T) {
	judgeEach(t, map[string]damage{
		"a span in another row":                  {NeverMore, func(r *Record) { r.Items[0].Dimensions.Status = throttled }},
		"a row is short":                         {NeverLess, func(r *Record) { r.row(0, rowsView).Count-- }},
		"a regenerated row is short":             {NothingLost, func(r *Record) { r.row(final, exportRowsView).Count-- }},
		"a row's p99 is 6% off":                  {BoundedError, func(r *Record) { r.row(0, rowsView).P99 = 63600 * time.Microsecond }},
		"a regenerated row's p50 off":            {BoundedError, func(r *Record) { r.row(0, exportRowsView).P50 /= 2 }},
		"a value that is given up with no cause": {NothingInvented, func(r *Record) { r.answer(1, 0, exportRowsView).Withheld = 1 }},
		"a call that its row never made":         {NothingInvented, func(r *Record) { r.answer(1, 0, exportRowsView).Invented = []string{"a call"} }},
	})
}

func TestDoctoredMarks(t *testing.T) {
	markSecond := func(why string) func(*Record) {
		return func(r *Record) {
			r.Polls[final].Windows[1].Incomplete = []string{why}
			for _, view := range views {
				r.answer(final, 1, view).Incomplete = []Run{{Start: second(60), End: second(120), Reason: why}}
			}
		}
	}
	refuse := func(r *Record) { r.Gentle, r.Attempts[30].Outcome = true, Refused }
	judgeEach(t, map[string]damage{
		"down, while it acknowledged": {MarksPrecise, markSecond("the region was down for 6 s")},
		"down, in a short silence": {"", func(r *Record) {
			r.Attempts = slices.Delete(r.Attempts, 70, 72)
			markSecond("the region was down for 3 s")(r)
		}},
		"late spans, with no outage":  {MarksPrecise, markSecond("its late spans were due")},
		"nodes are away for good":     {MarksPrecise, markSecond("acknowledged data may be on nodes that were away")},
		"a loss that did not happen":  {MarksPrecise, markSecond("acknowledged data may have been lost")},
		"twice, inside the horizon":   {MarksPrecise, markSecond("some spans may be counted twice")},
		"push-back at another client": {"", markSecond("the region pushed back")},
		"push-back for one failure":   {MarksPrecise, func(r *Record) { r.Gentle = true; markSecond("the region pushed back")(r) }},
		"a live node refuses":         {LiveNodesAccept, refuse},
		"a node refuses as it stops":  {"", func(r *Record) { refuse(r); r.Attempts[33].Outcome = Silent }},
	})
}

// The window of second 0 is marked for its late spans, and the outage came 20 minutes later.
func TestAMarkFarBeforeAnOutageNeedsSpansThatCameSoLate(t *testing.T) {
	for name, c := range map[string]struct {
		late   []time.Duration // of one span in each of the last minutes
		caused bool
	}{
		"none was late":        {nil, false},
		"one was":              {[]time.Duration{20 * time.Minute}, false},
		"two were later still": {[]time.Duration{30 * time.Minute, 30 * time.Minute}, false},
		"two were as late":     {[]time.Duration{20 * time.Minute, 20 * time.Minute}, true},
	} {
		r, outage := honest(), Window{Region: "r1", Start: second(1200)}
		for i, late := range c.late {
			sent := second(1170 - 60*i)
			r.Items = append(r.Items, &Item{Region: "r1", End: sent.Add(-late), Sent: sent})
		}
		if r.cameSoLate(outage, 20*time.Minute) != c.caused {
			t.Errorf("%s: the mark has a cause: %v", name, !c.caused)
		}
	}
}

func TestDoctoredRecalls(t *testing.T) {
	recalled := func(caveats []string, digests ...uint64) func(*Record) {
		return func(r *Record) { r.Recalls[0].Digests, r.Recalls[0].Caveats = digests, caveats }
	}
	away := []string{"a node was away"}
	judgeEach(t, map[string]damage{
		"a span changed":              {AsSent, recalled(away, 10, 999)},
		"a span twice":                {AsSent, recalled(away, 10, 11, 11)},
		"a span missing in silence":   {AsSent, recalled(nil, 10)},
		"a span missing, with a note": {"", recalled(away, 10)},
		"a miss without a reason":     {AsSent, recalled(nil)},
		"a miss with a reason":        {"", recalled(away)},
	})
}

func TestALostWindowHasOnlySpansThatItsListHas(t *testing.T) {
	lostWith := func(anySpans bool) func(*Record) {
		return func(r *Record) {
			r.MayLose = true
			for _, p := range r.Polls {
				if p.Windows[0].State = "lost"; !anySpans {
					p.Windows[0].Spans = 0
				}
				for i, view := range views {
					if p.Answers[i].Gaps = []Run{{Start: second(0), End: second(60), State: "lost"}}; view == promView {
						p.Answers[i].Rows = nil
					}
				}
			}
		}
	}
	judgeEach(t, map[string]damage{"listed with spans": {"", lostWith(true)}, "listed as empty": {GapsShown, lostWith(false)}})
}

func judgeEach(t *testing.T, damages map[string]damage) {
	for name, c := range damages {
		t.Run(name, func(t *testing.T) {
			r := honest()
			c.doctor(r)
			got := Judge(r)
			if c.want == "" && len(got) > 0 || c.want != "" && !slices.ContainsFunc(got, func(v Violation) bool { return v.Rule == c.want }) {
				t.Errorf("want %q, got:\n%s", c.want, Report(r, got))
			}
		})
	}
}

func TestDataAge(t *testing.T) {
	// The first span is acknowledged at second 0, and first seen at second 92.
	if got := honest().ages(time.Time{})[cell{region: "r1", start: origin.UnixNano()}]; got != 92*time.Second {
		t.Errorf("the worst age is %v", got)
	}
}

// loseMarked has a span of second 5 missing from marked windows, after faults that destroyed what was taken since a time.
func loseMarked(r *Record, since time.Time) {
	addSpan(r, second(5))
	markAll(r, "lost")
	r.MayLose, r.Destroyed = true, []Period{{since, second(1000)}}
}
