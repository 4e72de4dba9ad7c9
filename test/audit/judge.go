package audit

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Rule is one promise, in the form in which it is checked.
type Rule string

// The rules. Those on answers hold for every answer, not only the last.
const (
	NeverMore       Rule = "nothing is counted twice, or invented"
	NeverLess       Rule = "an answer that claims to be complete has all that is due"
	NothingLost     Rule = "in the end all that was acknowledged is counted"
	NeverBack       Rule = "no center goes back on what any center has said"
	NeverChanges    Rule = "between two deliveries, every center and view gives the same answer"
	AsSent          Rule = "a real trace is what was sent, and says what it may lack"
	InOrder         Rule = "windows are listed without gap or repeat, and applied in order"
	GapsShown       Rule = "every view shows its gaps"
	BoundedError    Rule = "p50 and p99 are within the declared error"
	OutagesMarked   Rule = "a window in which the region was down or pushed back is incomplete"
	MarksPrecise    Rule = "a window is marked only for cause, and a mark for absent nodes goes"
	LiveNodesAccept Rule = "one failure makes no other node refuse"
	NothingInvented Rule = "a regenerated span has only its row's values, and makes only its row's calls"
	OnlyRetryable   Rule = "good data gets no final error"
	Recovers        Rule = "180 s after the last fault all is counted, and push-back has ended"
	CarriesOn       Rule = "the system carries on, and answers as documented"
	clockSlack           = 2 * time.Second // between this machine's clock and the region's, and a cut's delay
	shortestOutage       = 5 * time.Second // that must be marked
	longestHold          = 3 * time.Minute // of a graph, by late spans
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
	declared   map[cell]float64 // the errors of coarsened services
	violations []Violation
}

// Judge holds a record against every rule.
func Judge(r *Record) []Violation {
	j := &judge{Record: r, cells: r.index(), declared: r.declaredErrors()}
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
	// A long run has a minute of work here, so the polls are judged side by side.
	found := make([][]Violation, len(r.Polls))
	var judges errgroup.Group
	judges.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.Polls {
		judges.Go(func() error {
			own := &judge{Record: r, cells: j.cells, declared: j.declared}
			own.checkPoll(i)
			found[i] = own.violations
			return nil
		})
	}
	_ = judges.Wait() // none returns an error
	j.violations = append(j.violations, slices.Concat(found...)...)
	j.checkRefusals()
	j.checkRecovery()
	j.checkHistory()
	j.checkGraphs()
	j.checkSameness()
	j.checkRecalls()
	return j.violations
}

func (j *judge) checkPoll(i int) {
	p, next := j.Polls[i], j.pollAfter(i)
	j.checkList(p)
	for _, a := range p.Answers {
		j.checkAnswer(p, a)
		j.checkMarks(p, next, a)
	}
	if p.Final {
		j.checkFinalList(p)
		j.checkMarksHaveCause(p)
	}
}

func (r *Record) index() map[cell][]*Item {
	cells := map[cell][]*Item{}
	for _, item := range r.Items {
		at := cell{item.Region, item.Service, item.Operation == samples, r.windowOf(item.End).UnixNano()}
		cells[at] = append(cells[at], item)
	}
	return cells
}

// lostTraits is the one loss that touches no count, percentile or call, and so excuses nothing.
const lostTraits = "values shared within a trace"

func (r *Record) declaredErrors() map[cell]float64 {
	declared := map[cell]float64{}
	for _, p := range r.Polls {
		for _, w := range p.Windows {
			for _, c := range w.Coarsened {
				if slices.Equal(c.GaveUp, []string{lostTraits}) {
					continue
				}
				at := cell{region: w.Region, service: c.Service, start: w.Start.UnixNano()}
				declared[at] = max(declared[at], c.Error)
			}
		}
	}
	return declared
}

// pollAfter returns the same center's next poll, or an empty one if there is none to compare with.
func (r *Record) pollAfter(i int) Poll {
	p := r.Polls[i]
	if p.Final {
		return p
	}
	for _, next := range r.Polls[i+1:] {
		if next.Center == p.Center && !r.restored(p.Asked, next.Answered) {
			return next
		}
	}
	return Poll{}
}

func (r *Record) restored(from, to time.Time) bool {
	return slices.ContainsFunc(r.Restores, func(t time.Time) bool { return t.After(from) && t.Before(to) })
}

func (w Window) cell() cell { return cell{region: w.Region, start: w.Start.UnixNano()} }

func (q Question) cell(start time.Time) cell {
	return cell{q.Region, q.Service, q.View == profileView || q.View == totalsView, start.UnixNano()}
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

// lacks reports whether an answer may have nothing of a window. A lost one has the spans that came late for it, but no point in a graph.
func (a Answer) lacks(start time.Time) bool {
	return slices.ContainsFunc(a.Gaps, func(gap Run) bool {
		return covers([]Run{gap}, start) && (gap.State != "lost" || a.View == promView)
	})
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
