package prom

import (
	"math"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/ledger"
)

// A request does not say when its rule last ran. So a node remembers the instant queries that it has answered.

const (
	// runSlack is how much later than its interval a rule may run again.
	runSlack = 3 * time.Second
	// runJitter is how far from a window apart two runs may be, for one to be taken as the other's last.
	runJitter = 250 * time.Millisecond
	// clockSkew is how far the clocks of rulers and center nodes are taken to differ.
	clockSkew = 50 * time.Millisecond
	// An expression's runs are kept for keptWindows, and at most keptRuns of them. All take at most runsBytes.
	keptWindows, keptRuns, runsBytes = 10, 256, 8 << 20
)

// run is an instant query: the time that it asked about, and the moment at which it was answered.
type run struct {
	asked time.Time
	ledger.Moment
}

// runLog has the recent runs of each expression.
type runLog struct {
	mu     sync.Mutex
	byText *lru.Cache[string, []run]
}

// add notes a run, and returns the expression's earlier ones since a time.
func (l *runLog) add(text string, latest run, since time.Time) []run {
	const entryBytes, runBytes = 200, 56
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier, _ := l.byText.Get(text)
	for len(earlier) >= keptRuns || len(earlier) > 0 && earlier[0].At.Before(since) {
		earlier = earlier[1:]
	}
	l.byText.Add(text, slices.Concat(earlier, []run{latest}), entryBytes+len(text)+runBytes*len(earlier))
	return earlier
}

// lastRun is what is known of the query's run one window ago.
type lastRun struct {
	ledger.Moment                // it was no earlier
	remembered    *ledger.Moment // exactly, if this node answered it
	regular       bool           // most runs that asked about this point of a window came as long after it, so they are a ruler's
}

func (src *source) lastRun(r *ledger.Region) lastRun {
	due := src.now.Add(-r.Length)
	last := lastRun{Moment: ledger.Moment{At: due.Add(-slack(r)), Rev: math.MaxInt64}}
	// A ruler asks about the times of its schedule, and no run is before its time. Other clients ask about whenever they run.
	scheduled, nearest, votes := src.instant.Nanosecond() == 0, time.Duration(math.MaxInt64), 0
	var erratic bool // its times wander, or its clock is ahead, so they do not say when it last ran
	for _, e := range src.runs {
		apart := src.instant.Sub(e.asked).Round(r.Length)
		askedOff, ranOff := (src.instant.Sub(e.asked) - apart).Abs(), (src.now.Sub(e.At) - apart).Abs()
		exact := askedOff <= time.Millisecond
		erratic = erratic || apart > 0 && askedOff <= slack(r) && (!exact || e.asked.Sub(e.At) > clockSkew)
		if exact && ranOff > slack(r) {
			votes--
		} else if exact && apart > 0 {
			scheduled, votes = true, votes+1
		}
		if exact && ranOff <= slack(r) { // two rulers may state the same times, and either run may be this one's, so the first counts
			ranOff = 0
		}
		if apart == r.Length && (exact || ranOff <= runJitter) && ranOff < nearest {
			last.Moment, last.remembered, nearest = ledger.Moment{At: clock.Earlier(e.At, due), Rev: e.Rev}, &e.Moment, ranOff
		}
	}
	if scheduled && !erratic && last.remembered == nil && !src.instant.After(src.now) {
		last.At = clock.Later(last.At, src.instant.Add(-r.Length-clockSkew))
	}
	last.regular = votes > 0
	return last
}

func slack(r *ledger.Region) time.Duration { return min(runSlack, r.Length/2) }
