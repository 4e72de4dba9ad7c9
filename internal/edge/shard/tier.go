package shard

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/edge/pace"
	"tracefold/internal/span/record"
)

// An overloaded region only counts some of its traces. They are gathered and checked for duplicates like any others, and only
// what the sink gets differs. A trace is judged once, as it is passed on, by the log position that is being read. So a change
// of the share cuts no trace, and a replay makes the same choice.

var countedSpans = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tracefold_shard_counted_only_spans_total",
	Help: "Spans that were counted without their traces, as the region was overloaded.",
})

// tier is what an assembler needs to choose between the two.
type tier struct {
	countedOnly int                  // see position.Overload
	clock       func() time.Duration // the worker's CPU time; it may be nil
	did         pace.Step            // since the worker last took it
	slim        []int32              // the traces that were to be kept whole, and turned out to have slim spans
}

func (t *tier) onlyCounts(trace *pendingTrace) bool {
	return t.countedOnly > 0 && record.Rank(trace.id) < t.countedOnly
}

// divide splits some pending traces into those that are kept whole and those that are only counted.
func (a *assembler) divide(slots []int32) (whole, counted []int32) {
	if a.countedOnly == 0 {
		return slots, nil
	}
	whole = slots[:0]
	for _, slot := range slots {
		if a.onlyCounts(&a.pending.traces[slot]) {
			counted = append(counted, slot)
		} else {
			whole = append(whole, slot)
		}
	}
	return whole, counted
}

// hasSlim reports whether intake has slimmed any of some runs. That it has stopped doing so says nothing of what it stored before.
func (a *assembler) hasSlim(runs []unpackedRun) bool {
	b := a.batch
	return b.HasSlim() && slices.ContainsFunc(runs, func(r unpackedRun) bool { return b.Resource(b.Variables[b.Spans[r.from].First].Value()).Slim })
}

// timed adds the time of fn to one of t.did's, with the spans that it returns.
func (t *tier) timed(counted bool, fn func() (spans int)) {
	took, spans := &t.did.Whole, &t.did.WholeSpans
	if counted {
		took, spans = &t.did.Counted, &t.did.CountedSpans
	}
	if t.clock == nil {
		fn()
		return
	}
	before := t.clock()
	*spans += float64(fn())
	*took += t.clock() - before
}

// shedCounted passes on counted traces until the rest fit the budget. That loses nothing, where it would cut a whole trace.
func (a *assembler) shedCounted() {
	for _, queue := range [][]arrivals{a.early, a.orphaned, a.active} {
		for i := range queue {
			if q := &queue[i]; !a.overBudget() {
				return
			} else if q.sifted < a.countedOnly {
				var counted []int32
				q.slots, counted = a.divide(a.waiting(*q))
				a.passAll(counted, true, false)
				if q.time != a.now { // or else more may come
					q.sifted = a.countedOnly
				}
			}
		}
	}
}
