package audit

import (
	"slices"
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
func (j *judge) checkHistory() {
	windows, answers := map[cell][]said[Window]{}, map[Question][]said[Answer]{}
	for _, p := range j.Polls {
		for _, w := range p.Windows {
			at := cell{region: w.Region, start: w.Start.UnixNano()}
			windows[at] = append(windows[at], said[Window]{p.Center, p.Asked, p.Answered, w})
		}
		for _, a := range p.Answers {
			answers[a.Question] = append(answers[a.Question], said[Answer]{p.Center, a.Asked, a.Answered, a})
		}
	}
	for _, history := range windows {
		compare(j, history, j.windowWentBack)
	}
	for _, history := range answers {
		compare(j, history, j.answerWentBack)
	}
}

func compare[T any](j *judge, history []said[T], wentBack func(old, next T) bool) {
	slices.SortFunc(history, func(x, y said[T]) int { return x.asked.Compare(y.asked) })
	for i, next := range history {
		for _, old := range slices.Backward(history[:i]) {
			if !old.answered.Before(next.asked) {
				continue
			}
			restored := slices.ContainsFunc(j.Restores, func(t time.Time) bool { return t.After(old.asked) && t.Before(next.answered) })
			if !restored && wentBack(old.what, next.what) {
				j.fail(NeverBack, "%s said %v; at %s %s went back, with %v", old.center, old.what, clock(next.asked), next.center, next.what)
			}
			break
		}
	}
}

func (j *judge) windowWentBack(old, next Window) bool {
	switch {
	case old.State == "pending":
		return false
	case old.State == "lost":
		return next.State == "pending"
	case j.MayLose && (next.State == "lost" || len(next.Incomplete) > 0):
		return false
	}
	return next.State != "applied" || next.Spans < old.Spans || next.ModelBytes != old.ModelBytes || !next.AppliedAt.Equal(old.AppliedAt)
}

func (j *judge) answerWentBack(old, next Answer) bool {
	if j.MayLose && len(next.Gaps)+len(next.Incomplete) > 0 {
		return false
	}
	return slices.ContainsFunc(old.Rows, func(row Row) bool { return exceeds(row, next.row(row.Operation)) })
}
