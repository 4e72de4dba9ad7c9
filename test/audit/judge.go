package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Rule is one promise, in the form in which it is checked.
type Rule string

// The rules. Those on answers hold for every answer, not only the last.
const (
	NeverMore      Rule = "nothing is counted twice, or invented"
	NeverLess      Rule = "an answer that claims to be complete has all that is due"
	NothingLost    Rule = "in the end all that was acknowledged is counted"
	NeverBack      Rule = "no center goes back on what any center has said"
	InOrder        Rule = "windows are listed without gap or repeat, and applied in order"
	GapsShown      Rule = "every view shows its gaps"
	BoundedError   Rule = "p50 and p99 are within the declared error"
	OutagesMarked  Rule = "a window in which the region was down or pushed back is incomplete"
	OnlyRetryable  Rule = "good data gets no final error"
	CarriesOn      Rule = "the system carries on, and answers as documented"
	clockSlack          = 2 * time.Second // between this machine's clock and the region's, and a cut's delay
	shortestOutage      = 5 * time.Second // that must be marked
)

// Violation is one broken rule, with the evidence.
type Violation struct {
	Rule Rule
	Text string
}

// cell is the items of one view, service and window.
type cell struct {
	region, service string
	profile         bool
	start           int64
}

type judge struct {
	*Record
	cells      map[cell][]*Item
	violations []Violation
}

// Judge holds a record against every rule.
func Judge(r *Record) []Violation {
	j := &judge{Record: r, cells: r.index()}
	for _, p := range r.Problems {
		j.fail(CarriesOn, "%s", p)
	}
	for _, try := range r.Attempts {
		if try.Outcome == Rejected {
			j.fail(OnlyRetryable, "%s %s: %s", clock(try.End), try.Edge, try.Detail)
		}
	}
	if !slices.ContainsFunc(r.Polls, func(p Poll) bool { return p.Final && len(p.Answers) > 0 }) ||
		!slices.ContainsFunc(r.Items, func(item *Item) bool { return !item.Acked.IsZero() }) {
		j.fail(CarriesOn, "the record has no acknowledgement, or no final answer")
	}
	for _, p := range r.Polls {
		j.checkList(p)
		for _, a := range p.Answers {
			j.checkAnswer(p, a)
		}
		if p.Final {
			j.checkFinalList(p)
		}
	}
	j.checkHistory()
	return j.violations
}

func (r *Record) index() map[cell][]*Item {
	cells := map[cell][]*Item{}
	for _, item := range r.Items {
		at := cell{item.Region, item.Service, item.Operation == samples, r.windowOf(item.End).UnixNano()}
		cells[at] = append(cells[at], item)
	}
	return cells
}

func (q Question) cell(start time.Time) cell {
	return cell{q.Region, q.Service, q.View == profileView, start.UnixNano()}
}

func (j *judge) fail(rule Rule, format string, args ...any) {
	j.violations = append(j.violations, Violation{rule, fmt.Sprintf(format, args...)})
}

func (p Poll) window(region string, start time.Time) Window {
	i := slices.IndexFunc(p.Windows, func(w Window) bool { return w.Start.Equal(start) && w.Region == region })
	if i < 0 {
		return Window{Region: region, Start: start, State: "unlisted"}
	}
	return p.Windows[i]
}

func (w Window) whole() bool { return w.State == "applied" && len(w.Incomplete) == 0 }

func (w Window) String() string {
	return fmt.Sprintf("%s %s (%s, %d spans, %q)", w.Region, clock(w.Start), w.State, w.Spans, w.Incomplete)
}

func covers(runs []Run, start time.Time) bool {
	return slices.ContainsFunc(runs, func(r Run) bool { return !start.Before(r.Start) && start.Before(r.End) })
}

func (a Answer) marks(start time.Time) bool {
	return covers(a.Gaps, start) || covers(a.Incomplete, start)
}

func (a Answer) row(operation string) Row {
	if i := slices.IndexFunc(a.Rows, func(r Row) bool { return r.Operation == operation }); i >= 0 {
		return a.Rows[i]
	}
	return Row{Operation: operation}
}

func (a Answer) String() string {
	return fmt.Sprintf("%s of %s %s %s to %s, asked at %s", a.View, a.Region, a.Service, clock(a.From), clock(a.To), clock(a.Asked))
}

// dueBy returns the time up to which acknowledged spans of a window must show: half the grace after the end of the
// unbroken run of whole windows that it begins.
func (j *judge) dueBy(whole map[int64]bool, start time.Time) time.Time {
	end := start.Add(j.Window)
	for whole[start.UnixNano()] && whole[end.UnixNano()] {
		end = end.Add(j.Window)
	}
	return end.Add(j.Grace/2 - clockSlack)
}

// checkAnswer bounds each row by what must be in it, and by what can be.
func (j *judge) checkAnswer(p Poll, a Answer) {
	whole := map[int64]bool{}
	for _, w := range p.Windows {
		if w.Region == a.Region {
			whole[w.Start.UnixNano()] = w.whole()
		}
	}
	must, may := map[string][]*Item{}, map[string][]*Item{}
	for _, row := range a.Rows {
		may[row.Operation] = nil
	}
	exact := p.Final && !j.MayLose
	for start := a.From; start.Before(a.To); start = start.Add(j.Window) {
		j.checkGap(p, a, start)
		due, marked, gap := j.dueBy(whole, start), a.marks(start), covers(a.Gaps, start)
		for _, item := range j.cells[a.cell(start)] {
			if item.Sent.Before(a.Answered) && (!gap || exact) {
				may[item.Operation] = append(may[item.Operation], item)
			}
			if !item.Acked.IsZero() && (exact || !marked && (p.Final || item.Acked.Before(due))) {
				must[item.Operation] = append(must[item.Operation], item)
			}
		}
	}
	for operation := range may {
		got, low, high := a.row(operation), measure(operation, must[operation]), measure(operation, may[operation])
		text := fmt.Sprintf("%s: %v: %s has %d with %d errors; %d to %d were due, with %d to %d errors; marks %v",
			p.Center, a, operation, got.Count, got.Errors, low.Count, high.Count, low.Errors, high.Errors, a.Incomplete)
		switch {
		case exceeds(got, high) && j.MayLose && warnsOfRepeats(a):
		case exceeds(got, high):
			j.fail(NeverMore, "%s", text)
		case exceeds(low, got) && exact:
			j.fail(NothingLost, "%s", text)
		case exceeds(low, got):
			j.fail(NeverLess, "%s", text)
		case got.Count == high.Count && (!j.MayLose || len(a.Incomplete) == 0):
			if limit := max(j.MaxError, got.Error); off(got.P50, high.P50, limit) || off(got.P99, high.P99, limit) {
				j.fail(BoundedError, "%s: %v: got %+v, sent %+v", p.Center, a, got, high)
			}
		}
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

// checkGap holds an answer's marks against the list of windows, where the two cannot differ by their times of asking.
func (j *judge) checkGap(p Poll, a Answer, start time.Time) {
	if a.marks(start) {
		return
	}
	unsealed := a.Answered.Before(start.Add(j.Window + j.Grace - clockSlack))
	if w := p.window(a.Region, start); unsealed || w.State == "lost" || p.Final && !w.whole() {
		j.fail(GapsShown, "%s: %v shows nothing amiss with %v", p.Center, a, w)
	}
}
