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
					return later.Region == w.Region && later.Start.After(w.Start) && later.inOutage() && j.cameSoLate(later, later.Start.Sub(w.Start))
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

// cameSoLate reports whether spans of at least two windows had come about so late before an outage.
// Other clients' spans are taken to be up to 10 minutes late.
func (r *Record) cameSoLate(outage Window, lag time.Duration) bool {
	if lag <= 10*time.Minute {
		return true
	}
	windows := map[time.Time]bool{}
	for _, item := range r.Items {
		if item.Region != outage.Region || item.Service == skewed || !item.Sent.Before(outage.Start.Add(r.Grace)) {
			continue
		}
		// A model takes spans from its window's start until a grace after its end.
		own, earliest := r.windowOf(item.End), r.windowOf(item.Sent.Add(-r.Grace-clockSlack))
		if model := own.Add(lag); !model.Before(earliest) && !model.After(item.Sent.Add(max(item.Acked.Sub(item.Sent), 0)+r.Window)) {
			windows[own] = true
		}
	}
	return len(windows) >= 2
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
