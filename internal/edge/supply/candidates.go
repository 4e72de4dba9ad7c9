package supply

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

// candidate is a trace that would make a good exemplar.
type candidate struct {
	Trace    span.TraceID
	Kinds    exact.Kinds
	Reason   exact.Kinds // the one of Kinds that it stands for
	Service  uint64      // a hash
	Start    int64
	Duration int64
}

const (
	// slots is how many candidates a node holds for each reason.
	slots = 128
	// maxExemplarSpans leaves out traces that would take the place of many others.
	maxExemplarSpans = 2000
)

var reasons = [...]struct {
	candidate model.Candidate
	kind      exact.Kinds
}{{model.CandidateError, exact.Error}, {model.CandidateSlow, exact.Slow}, {model.CandidateShape, exact.Shape}}

// candidates holds a few candidates until the next collection. A service has one
// slot for each reason. Which services compete for a slot changes each time.
type candidates struct {
	mu    sync.Mutex
	round uint64
	table [len(reasons)][slots]candidate
}

// OnCandidate is for shard.Config.
func (n *Node) OnCandidate(id span.TraceID, spans []span.Skeleton, why model.Candidate) {
	if len(spans) > maxExemplarSpans || id == (span.TraceID{}) {
		return
	}
	top, failed := &spans[0], (*span.Skeleton)(nil)
	for i := range spans {
		s := &spans[i]
		if s.Start < top.Start {
			top = s
		}
		// Errors spread upwards, so the one that ended first is the likeliest cause.
		if s.Status == span.StatusError && (failed == nil || s.End < failed.End) {
			failed = s
		}
	}
	c := candidate{Trace: id, Start: top.Start, Duration: top.Duration()}
	for _, r := range reasons {
		if why&r.candidate != 0 {
			c.Kinds |= r.kind
		}
	}
	t := &n.candidates
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, r := range reasons {
		c.Reason, c.Service = r.kind, top.Service
		if r.kind == exact.Error && failed != nil {
			c.Service = failed.Service
		}
		if slot := &t.table[i][t.lot(c.Service)>>32%slots]; c.Kinds&r.kind != 0 && t.displaces(&c, slot) {
			*slot = c
		}
	}
}

func (t *candidates) lot(service uint64) uint64 { return (service ^ t.round) * 0x9e3779b97f4a7c15 }

// displaces draws lots between services, so that a busy one has no better chance than a quiet one.
func (t *candidates) displaces(c, held *candidate) bool {
	if held.Kinds != 0 && held.Service != c.Service {
		return t.lot(c.Service) < t.lot(held.Service)
	}
	return c.Reason != exact.Slow || c.Duration >= held.Duration
}

func (t *candidates) take() (list []candidate) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.table {
		for _, c := range &t.table[i] {
			if c.Kinds != 0 {
				list = append(list, c)
			}
		}
		clear(t.table[i][:])
	}
	t.round = t.round*6364136223846793005 + 1442695040888963407
	return list
}

// patience is how long a candidate waits for its turn. It must not outlast a short ring.
const patience = 30 * time.Second

// chooser picks exemplars fairly: the reasons take turns, and within one, the
// services that have gone longest without go first. So does a trace that is twice
// as slow as its service's last.
type chooser struct {
	chosen  *simplelru.LRU[subject, waiter]
	waiting map[subject]waiter
	turn    int
}

type subject struct {
	reason  exact.Kinds
	service uint64
}

type waiter struct {
	candidate
	since time.Time
}

func newChooser() *chooser {
	chosen, _ := simplelru.NewLRU[subject, waiter](1<<14, nil)
	return &chooser{chosen: chosen, waiting: map[subject]waiter{}}
}

// choose takes more candidates, and returns at most n of all that wait.
func (ch *chooser) choose(candidates []candidate, n int) (picks []candidate) {
	maps.DeleteFunc(ch.waiting, func(_ subject, w waiter) bool { return time.Since(w.since) > patience })
	for _, c := range candidates {
		if s := (subject{c.Reason, c.Service}); c.Reason != exact.Slow || c.Duration >= ch.waiting[s].Duration {
			ch.waiting[s] = waiter{c, time.Now()}
		}
	}
	last := func(s subject) time.Time {
		if w, _ := ch.chosen.Peek(s); s.reason != exact.Slow || ch.waiting[s].Duration/2 < w.Duration {
			return w.since
		}
		return time.Time{}
	}
	queues := map[exact.Kinds][]subject{}
	for _, s := range slices.SortedFunc(maps.Keys(ch.waiting), func(a, b subject) int { return last(a).Compare(last(b)) }) {
		queues[s.reason] = append(queues[s.reason], s)
	}
	for ; len(picks) < n && len(ch.waiting) > 0; ch.turn++ {
		reason := reasons[ch.turn%len(reasons)].kind
		if q := queues[reason]; len(q) > 0 {
			picks = append(picks, ch.waiting[q[0]].candidate)
			queues[reason] = q[1:]
			ch.chosen.Add(q[0], waiter{ch.waiting[q[0]].candidate, time.Now()})
			delete(ch.waiting, q[0])
		}
	}
	return picks
}
