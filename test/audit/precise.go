package audit

import (
	"slices"
	"strings"
	"time"
)

const (
	// steadyGap is well under the 2.5 s between two writes that make an outage.
	steadyGap = 1500 * time.Millisecond
	// uncut is how long a region may accept data without a record of that, which its death would then lose.
	uncut = 15*time.Second + clockSlack
	// horizon is how late a span must be to make a window say that some may count twice. Early ones shorten it by as much.
	horizon = 15 * time.Minute
	// stopping is how long before it falls silent, or after, a node may refuse.
	stopping = 30 * time.Second
)

// checkMarksHaveCause holds the last list's marks against what the clients saw. A mark on every window would hide as much as none.
func (j *judge) checkMarksHaveCause(p Poll) {
	if j.MayLose || len(j.Restores) > 0 {
		return
	}
	reach := j.lateReach(p)
	for _, w := range p.Windows {
		for _, why := range w.Incomplete {
			var caused bool
			switch {
			case strings.Contains(why, "was down"):
				caused = !j.Gentle && !j.steady(w.Region, w.Start.Add(-clockSlack), w.Start.Add(j.Window+uncut))
			case strings.Contains(why, "pushed back"): // perhaps against other clients only
				caused = !j.Gentle
			case strings.Contains(why, "late spans were due"): // that later window's mark is checked in turn
				caused = slices.ContainsFunc(p.Windows, func(later Window) bool {
					return later.Region == w.Region && later.Start.After(w.Start) && later.Start.Sub(w.Start) <= reach[w.Region] && later.inOutage()
				})
			case strings.Contains(why, "twice"): // other clients' spans may be 10 minutes early
				caused = p.Asked.Sub(w.Start) > horizon-10*time.Minute
			}
			if !caused {
				j.fail(MarksPrecise, "%s in the end lists %v", p.Center, w)
			}
		}
	}
}

// lateReach returns how long after a window its spans may come in each region. Other clients' are taken to be at most 10 minutes late.
func (r *Record) lateReach(p Poll) map[string]time.Duration {
	reach := map[string]time.Duration{}
	for _, w := range p.Windows {
		reach[w.Region] = 10 * time.Minute
	}
	for _, item := range r.Items {
		if item.Service != skewed && !item.Sent.IsZero() {
			reach[item.Region] = max(reach[item.Region], item.Sent.Sub(item.End)+2*r.Window+r.Grace)
		}
	}
	return reach
}

// steady reports whether a region kept acknowledging throughout a time.
func (r *Record) steady(region string, from, to time.Time) bool {
	for _, try := range r.Attempts { // in the order of their ends
		if try.Region == region && try.Outcome == Acked && try.End.After(from) && try.Start.After(try.End.Add(-steadyGap/2)) {
			if try.End.Sub(from) > steadyGap {
				return false
			}
			if from = try.End; from.After(to) {
				return true
			}
		}
	}
	return false
}

// checkRefusals allows none in a gentle run, but those of the node that failed.
func (j *judge) checkRefusals() {
	for _, try := range j.Attempts {
		if j.Gentle && try.Outcome == Refused && !slices.ContainsFunc(j.Attempts, func(other Attempt) bool {
			return other.Edge == try.Edge && other.Outcome == Silent && other.End.Sub(try.End).Abs() < stopping
		}) {
			j.fail(LiveNodesAccept, "%s %s: %s", clock(try.End), try.Edge, try.Detail)
		}
	}
}
