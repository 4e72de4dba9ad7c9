package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

var origin = time.Unix(1_800_000_000, 0).UTC()

func second(n int) time.Time { return origin.Add(time.Duration(n) * time.Second) }

// honest is a faultless run of three windows, with a span and a profile each second. Poll 0 sees one
// window applied, polls 1 and 2 see two, and poll 3 is final. Each has an answer for every view of each window.
func honest() *Record {
	r := &Record{Terms: Terms{Window: time.Minute, Grace: 20 * time.Second, MaxError: 0.05}}
	for n := range 180 {
		at := second(n)
		r.Items = append(r.Items,
			&Item{Region: "r1", Service: "shop", Operation: "pay", End: at, Duration: time.Duration(1+n%60) * time.Millisecond,
				Failed: n%10 == 0, Count: 1, Sent: at, Acked: at},
			&Item{Region: "r1", Service: "shop", Operation: samples, End: at, Count: 5, Sent: at, Acked: at})
		r.Attempts = append(r.Attempts, Attempt{Region: "r1", Edge: fmt.Sprint("edge", n%3), First: at, Start: at, End: at, Outcome: Acked})
	}
	for i, n := range []int{90, 150, 160, 210} {
		p := Poll{Center: fmt.Sprint("center", i%3), Asked: second(n), Answered: second(n + 1), Final: i == 3}
		for start := 0; start < 180; start += 60 {
			w := Window{Region: "r1", Start: second(start), State: "pending"}
			if start+80 < n {
				w.State, w.Spans, w.ModelBytes, w.AppliedAt = "applied", 60, 1000, second(start+81)
			}
			p.Windows = append(p.Windows, w)
			for _, view := range []string{operationsView, profileView, exportView} {
				a := Answer{Question: Question{view, "r1", "shop", second(start), second(start + 60)}, Asked: second(n + 1), Answered: second(n + 2)}
				switch {
				case w.State == "pending":
					a.Gaps = []Run{{Start: a.From, End: a.To}}
				case view == profileView:
					a.Rows = []Row{{Operation: samples, Count: 300}}
				default:
					a.Rows = []Row{{Operation: "pay", Count: 60, Errors: 6, P50: 30 * time.Millisecond, P99: 60 * time.Millisecond}}
				}
				p.Answers = append(p.Answers, a)
			}
		}
		r.Polls = append(r.Polls, p)
	}
	return r
}

// markAll calls the first window incomplete in every answer.
func markAll(r *Record, reason string) {
	for _, p := range r.Polls {
		p.Windows[0].Incomplete = []string{reason}
		for i := range 3 {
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

func TestDoctoredRecords(t *testing.T) {
	for name, c := range map[string]struct {
		want   Rule // or none
		doctor func(*Record)
	}{
		"untouched":                       {"", func(*Record) {}},
		"a span twice, for a moment":      {NeverMore, func(r *Record) { r.Polls[1].Answers[0].Rows[0].Count++ }},
		"a profile twice":                 {NeverMore, func(r *Record) { r.Polls[3].Answers[1].Rows[0].Count += 5 }},
		"a success counted as an error":   {NeverMore, func(r *Record) { r.Polls[3].Answers[0].Rows[0].Errors++ }},
		"an invented operation":           {NeverMore, func(r *Record) { r.Polls[3].Answers[0].Rows[0].Operation = "x" }},
		"data from a pending window":      {NeverMore, func(r *Record) { r.Polls[0].Answers[3].Rows = []Row{{Operation: "pay", Count: 1}} }},
		"short at first, then right":      {NeverLess, func(r *Record) { r.Polls[0].Answers[0].Rows[0].Count-- }},
		"empty, and called complete":      {NeverLess, func(r *Record) { r.Polls[0].Answers[1].Rows = nil }},
		"a late span misses its model":    {NeverLess, func(r *Record) { addSpan(r, second(100)) }},
		"a very late span never shows":    {NothingLost, func(r *Record) { addSpan(r, second(170)) }},
		"a regenerated span missing":      {NothingLost, func(r *Record) { r.Polls[3].Answers[2].Rows[0].Count-- }},
		"an unanswered span is absent":    {"", func(r *Record) { addSpan(r, time.Time{}) }},
		"a marked loss within the copies": {NothingLost, func(r *Record) { addSpan(r, second(5)); markAll(r, "lost") }},
		"a marked loss past the copies":   {"", func(r *Record) { addSpan(r, second(5)); markAll(r, "lost"); r.MayLose = true }},
		"a silent loss past the copies":   {NeverLess, func(r *Record) { addSpan(r, second(170)); r.MayLose = true }},
		"a repeat that is marked a loss": {NeverMore, func(r *Record) {
			markAll(r, "lost")
			r.MayLose, r.Polls[3].Answers[0].Rows[0].Count = true, 61
		}},
		"an unanswered span comes and goes": {NeverBack, func(r *Record) { addSpan(r, time.Time{}); r.Polls[1].Answers[0].Rows[0].Count++ }},
		"a stale center":                    {NeverBack, func(r *Record) { r.Polls[2].Windows[1].State = "pending" }},
		"a window applied again":            {NeverBack, func(r *Record) { r.Polls[3].Windows[0].AppliedAt = second(200) }},
		"a window skipped":                  {InOrder, func(r *Record) { r.Polls[1].Windows = slices.Delete(r.Polls[1].Windows, 1, 2) }},
		"a window listed twice":             {InOrder, func(r *Record) { r.Polls[1].Windows[1] = r.Polls[1].Windows[0] }},
		"applied out of order":              {InOrder, func(r *Record) { r.Polls[3].Windows[1].State = "pending" }},
		"applied before its seal":           {InOrder, func(r *Record) { r.Polls[0].Windows[1].State = "applied" }},
		"the first window is not listed":    {CarriesOn, func(r *Record) { r.Polls[3].Windows = r.Polls[3].Windows[1:] }},
		"a gap drawn as no traffic":         {GapsShown, func(r *Record) { r.Polls[0].Answers[7].Gaps = nil }},
		"a mark that one view lacks":        {GapsShown, func(r *Record) { markAll(r, "down"); r.Polls[3].Answers[2].Incomplete = nil }},
		"p99 is 6% off":                     {BoundedError, func(r *Record) { r.Polls[1].Answers[0].Rows[0].P99 = 63600 * time.Microsecond }},
		"a regenerated p50 is 6% off":       {BoundedError, func(r *Record) { r.Polls[3].Answers[2].Rows[0].P50 = 28200 * time.Microsecond }},
		"an unmarked outage":                {OutagesMarked, failEveryEdge},
		"a marked outage":                   {"", func(r *Record) { failEveryEdge(r); markAll(r, "down") }},
		"a final error":                     {OnlyRetryable, func(r *Record) { r.Attempts[7].Outcome = Rejected }},
		"no final answer":                   {CarriesOn, func(r *Record) { r.Polls = r.Polls[:3] }},
	} {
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
	if got := honest().ages()[cell{region: "r1", start: origin.UnixNano()}]; got != 92*time.Second {
		t.Errorf("the worst age is %v", got)
	}
}
