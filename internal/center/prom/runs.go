package prom

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/runs"
)

const (
	// runSlack is how much later than its interval a rule may run again.
	runSlack = 3 * time.Second
	// runJitter is how far the times of a client that states when it runs usually wander.
	runJitter = 250 * time.Millisecond
	// clockSkew is how far the clocks of rulers and center nodes are taken to differ.
	clockSkew = 50 * time.Millisecond
)

// runBefore returns this rule's run of so long ago, if there was one. Several clients may send one expression. A ruler states the exact
// times of its schedule, so such a run is the likeliest. Of those that are as likely the first counts, so that nothing is missed.
func (src *source) runBefore(r *ledger.Region, ago time.Duration) (found *runs.Run) {
	best := 0
	for i, e := range src.runs {
		askedOff, punctual := (src.instant.Sub(e.Asked) - ago).Abs(), src.punctual(r, e, ago)
		var likely int
		switch exact := askedOff <= time.Millisecond; {
		case exact && punctual:
			likely = 4
		case exact:
			likely = 3
		case punctual && askedOff <= runJitter:
			likely = 2
		case punctual && askedOff <= slack(r):
			likely = 1
		}
		if likely > best {
			found, best = &src.runs[i], likely
		}
	}
	return found
}

func (src *source) punctual(r *ledger.Region, e runs.Run, ago time.Duration) bool {
	return (src.now.Sub(e.At) - ago).Abs() <= slack(r)
}

// wasOnSchedule reports whether the last two runs came a window apart, however slow this one is.
func (src *source) wasOnSchedule(r *ledger.Region) bool {
	a, b := src.runBefore(r, r.Length), src.runBefore(r, 2*r.Length)
	return a != nil && b != nil && (a.At.Sub(b.At)-r.Length).Abs() <= slack(r) && (src.instant.Sub(b.Asked)-2*r.Length).Abs() <= time.Millisecond
}

// repeated reports whether this very question was asked before, as by a script that polls.
func (src *source) repeated() bool {
	return slices.ContainsFunc(src.runs, func(e runs.Run) bool { return e.Asked.Equal(src.instant) })
}

// onSchedule reports whether most runs that asked about this point of a window came as long after it.
func (src *source) onSchedule(r *ledger.Region) bool {
	votes := 0
	for _, e := range src.runs {
		switch apart := src.instant.Sub(e.Asked).Round(r.Length); {
		case (src.instant.Sub(e.Asked) - apart).Abs() > time.Millisecond:
		case !src.punctual(r, e, apart):
			votes--
		case apart > 0:
			votes++
		}
	}
	return votes > 0
}

// lastRun returns a rule's run of one window ago, or the one before if that failed. If none is known, it returns the earliest that it can have been.
func (src *source) lastRun(r *ledger.Region) runs.Run {
	due := src.now.Add(-r.Length)
	last := src.runBefore(r, r.Length)
	if last == nil && src.runBefore(r, 3*r.Length) != nil {
		last = src.runBefore(r, 2*r.Length)
	}
	if last != nil && last.At.Sub(due) <= slack(r) { // a later one may be another ruler's
		return *last
	}
	guess := runs.Run{Asked: src.instant.Add(-r.Length), Moment: ledger.Moment{At: due.Add(-slack(r)), Rev: ledger.AnyRev}}
	if len(src.runs) == 0 && src.instant.Nanosecond() == 0 && !src.instant.After(src.now) { // no run is before the time of its schedule
		guess.At = clock.Later(guess.At, guess.Asked.Add(-clockSkew))
	}
	return guess
}

func slack(r *ledger.Region) time.Duration { return min(runSlack, r.Length/2) }
