package audit

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// checkList checks one list of windows by itself.
func (j *judge) checkList(p Poll) {
	previous := map[string]Window{}
	for _, w := range p.Windows {
		before, ok := previous[w.Region]
		previous[w.Region] = w
		switch {
		case !slices.Contains([]string{"applied", "pending", "lost"}, w.State), !j.windowOf(w.Start).Equal(w.Start),
			ok && !before.Start.Add(j.Window).Equal(w.Start), ok && before.State == "pending" && w.State != "pending":
			j.fail(InOrder, "%s at %s lists %v after %v", p.Center, clock(p.Asked), w, before)
		case w.State != "pending" && p.Answered.Before(w.Start.Add(j.Window+j.Grace-clockSlack)):
			j.fail(InOrder, "%s at %s lists %v before its seal", p.Center, clock(p.Asked), w)
		case w.State == "lost" && !j.MayLose:
			j.fail(NothingLost, "%s at %s lists %v", p.Center, clock(p.Asked), w)
		}
	}
}

// checkFinalList wants each window that has data to be decided, and each outage marked.
func (j *judge) checkFinalList(p Poll) {
	for at := range j.cells {
		w := p.window(at.region, time.Unix(0, at.start))
		if w.State != "applied" && w.State != "lost" {
			j.fail(CarriesOn, "%s in the end lists %v", p.Center, w)
		}
	}
	if !j.MayLose && slices.ContainsFunc(j.Items, func(item *Item) bool { return item.Service == skewed && !item.Acked.IsZero() }) &&
		!slices.ContainsFunc(p.Windows, func(w Window) bool { return slices.Contains(w.BadClocks, skewed) }) {
		j.fail(CarriesOn, "%s never lists the bad clock of %s", p.Center, skewed)
	}
	for at, span := range j.pushBacks() {
		if w := p.window(at.region, time.Unix(0, at.start)); w.whole() && span >= shortestOutage {
			j.fail(OutagesMarked, "%s lists %v, but one edge pushed back for %v of it", p.Center, w, span)
		}
	}
	for _, o := range j.outages() {
		for start := j.windowOf(o.from); start.Before(o.to); start = start.Add(j.Window) {
			// A window must hold enough of the outage that no difference of clocks can put it elsewhere.
			inside := min(o.to.Sub(start), j.Window) - max(o.from.Sub(start), 0)
			if w := p.window(o.region, start); w.whole() && inside >= clockSlack && o.to.Sub(o.from) >= shortestOutage {
				j.fail(OutagesMarked, "%s lists %v, but every edge failed from %s to %s", p.Center, w, clock(o.from), clock(o.to))
			}
		}
	}
}

// marking matches the refusals that mark a window, even if only one node gives them.
var marking = regexp.MustCompile(`spool is full|keys that join calls|disk is full|is behind|short of`)

// pushBacks returns, for each window, the longest time from one edge's first such refusal to its last.
func (r *Record) pushBacks() map[cell]time.Duration {
	first, longest := map[cell]time.Time{}, map[cell]time.Duration{}
	for _, try := range r.Attempts {
		if try.Outcome != Refused || !marking.MatchString(try.Detail) {
			continue
		}
		window := cell{region: try.Region, start: r.windowOf(try.End).UnixNano()}
		edge := cell{region: try.Region, service: try.Edge, start: window.start}
		if first[edge].IsZero() {
			first[edge] = try.End
		}
		longest[window] = max(longest[window], try.End.Sub(first[edge]))
	}
	return longest
}

// outage is a time in which every edge of a region failed a request, and none acknowledged one.
type outage struct {
	region   string
	from, to time.Time
	failed   map[string]bool
}

func (r *Record) outages() []outage {
	edges := map[string]map[string]bool{}
	for _, try := range r.Attempts {
		if edges[try.Region] == nil {
			edges[try.Region] = map[string]bool{}
		}
		edges[try.Region][try.Edge] = true
	}
	var all []outage
	open := map[string]outage{}
	for _, try := range r.Attempts { // in the order of their ends
		o, ok := open[try.Region]
		if try.Outcome == Acked {
			if len(o.failed) == len(edges[try.Region]) {
				all = append(all, o)
			}
			delete(open, try.Region)
			continue
		}
		if !ok {
			o = outage{region: try.Region, from: try.End, failed: map[string]bool{}}
		}
		o.to, o.failed[try.Edge] = try.End, true
		open[try.Region] = o
	}
	return all
}

// said is one statement of one center.
type said[T any] struct {
	center          string
	asked, answered time.Time
	what            T
}

// checkHistory holds each statement against the latest one on the same subject that was answered before it was asked.
// It does so within each view, and again across views, where another view's statement can come in between.
func (j *judge) checkHistory() {
	windows := j.listings()
	compare(j, windows, j.windowWentBack)
	j.addGaps(windows)
	compare(j, windows, j.windowWentBack)

	byView, bySubject := map[Question][]said[Answer]{}, map[Question][]said[Answer]{}
	for _, p := range j.Polls {
		for _, a := range p.Answers {
			if s := (said[Answer]{p.Center, a.Asked, a.Answered, a}); a.View != searchView {
				byView[a.Question], bySubject[a.subject()] = append(byView[a.Question], s), append(bySubject[a.subject()], s)
			}
		}
	}
	compare(j, byView, j.answerWentBack)
	compare(j, bySubject, j.answerWentBack)
}

// listings returns what each list says of each window that any list has, since to leave one out is a statement too.
func (j *judge) listings() map[cell][]said[Window] {
	windows := map[cell][]said[Window]{}
	for _, p := range j.Polls {
		for _, w := range p.Windows {
			windows[w.cell()] = nil
		}
	}
	for _, p := range j.Polls {
		for at := range windows {
			windows[at] = append(windows[at], said[Window]{p.Center, p.Asked, p.Answered, p.window(at.region, time.Unix(0, at.start))})
		}
	}
	return windows
}

// addGaps counts each gap in an answer as a statement about its window.
func (j *judge) addGaps(windows map[cell][]said[Window]) {
	for _, p := range j.Polls {
		for _, a := range p.Answers {
			for _, gap := range a.Gaps {
				for start := gap.Start; start.Before(gap.End) && start.Before(a.To); start = start.Add(j.Window) {
					w := Window{Region: a.Region, Start: start, State: gap.State}
					windows[w.cell()] = append(windows[w.cell()], said[Window]{p.Center + " in " + a.View, a.Asked, a.Answered, w})
				}
			}
		}
	}
}

// subject is the same for questions whose counts must agree.
func (q Question) subject() Question {
	switch q.View {
	case promView, exportView:
		q.View = operationsView
	case exportRowsView:
		q.View = rowsView
	}
	return q
}

// checkSameness compares the answers that were given while a region had the same windows decided.
func (j *judge) checkSameness() {
	if j.MayLose || len(j.Restores) > 0 {
		return
	}
	type moment struct {
		Question
		decided int
	}
	first := map[moment]said[Answer]{}
	for i, p := range j.Polls {
		next := j.pollAfter(i)
		for _, a := range p.Answers {
			at := moment{a.subject(), p.decided(a.Region)}
			// Calls are joined a little after a delivery, and a final poll has no list after it.
			if a.View == searchView || a.View == edgesView || p.Final || at.decided != next.decided(a.Region) || next.Center == "" {
				continue
			}
			if old, ok := first[at]; !ok {
				first[at] = said[Answer]{center: p.Center, what: a}
			} else if differs(old.what, a) || differs(a, old.what) {
				j.fail(NeverChanges, "%s: %v: %+v; %s: %v: %+v", old.center, old.what, old.what.Rows, p.Center, a, a.Rows)
			}
		}
	}
}

func (p Poll) decided(region string) (n int) {
	for _, w := range p.Windows {
		if w.Region == region && w.State != "pending" {
			n++
		}
	}
	return n
}

// differs reports whether y lacks one of x's rows. Regenerated percentiles are bounded, but need not be equal.
func differs(x, y Answer) bool {
	const rounding = 1e-4
	return slices.ContainsFunc(x.Rows, func(row Row) bool {
		other := y.row(row.Operation)
		return row.Count != other.Count || row.Errors != other.Errors ||
			!x.regenerates() && !y.regenerates() && (off(row.P50, other.P50, rounding) || off(row.P99, other.P99, rounding))
	})
}

func compare[K comparable, T any](j *judge, histories map[K][]said[T], wentBack func(old, next T) bool) {
	for _, history := range histories {
		slices.SortFunc(history, func(x, y said[T]) int { return x.asked.Compare(y.asked) })
		for i, next := range history {
			for _, old := range slices.Backward(history[:i]) {
				if !old.answered.Before(next.asked) {
					continue
				}
				if !j.restored(old.asked, next.answered) && wentBack(old.what, next.what) {
					j.fail(NeverBack, "%s said %v; at %s %s went back, with %v", old.center, old.what, clock(next.asked), next.center, next.what)
				}
				break
			}
		}
	}
}

func (j *judge) windowWentBack(old, next Window) bool {
	switch {
	case old.State == "pending", old.State == "unlisted":
		return false
	case old.State != "applied":
		return next.State == "pending" || next.State == "unlisted"
	case j.MayLose && (next.State == "lost" || len(next.Incomplete) > 0):
		return false
	}
	// Other marks go when the data turns up, but an outage stays one.
	outage := old.inOutage()
	return next.State != "applied" || next.Spans < old.Spans || next.ModelBytes != old.ModelBytes ||
		!next.AppliedAt.Equal(old.AppliedAt) || next.Epoch != old.Epoch || outage && next.whole()
}

func (j *judge) answerWentBack(old, next Answer) bool {
	if j.MayLose && len(next.Gaps)+len(next.Incomplete) > 0 {
		return false
	}
	return slices.ContainsFunc(old.Rows, func(row Row) bool { return exceeds(row, next.row(row.Operation)) })
}

func (w Window) inOutage() bool {
	return slices.ContainsFunc(w.Incomplete, func(why string) bool {
		return strings.Contains(why, "was down") || strings.Contains(why, "pushed back")
	})
}
