package supply

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tracefold/internal/exact"
	"tracefold/internal/model"
	"tracefold/internal/span"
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
	notable model.Notable
	kind    exact.Kinds
}{{model.NotableError, exact.Error}, {model.NotableSlow, exact.Slow}, {model.NotableShape, exact.Shape}}

// notables holds a few candidates until the next collection. A service has one
// slot for each reason. Which services compete for a slot changes each time.
type notables struct {
	mu    sync.Mutex
	round uint64
	table [len(reasons)][slots]candidate
}

// OnNotable is for shard.Config.
func (n *Node) OnNotable(id span.TraceID, spans []span.Span, why model.Notable) {
	if len(spans) > maxExemplarSpans {
		return
	}
	top, failed := &spans[0], (*span.Span)(nil)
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
		if why&r.notable != 0 {
			c.Kinds |= r.kind
		}
	}
	t := &n.notables
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, r := range reasons {
		if c.Reason, c.Service = r.kind, top.Op.ServiceHash; r.kind == exact.Error && failed != nil {
			c.Service = failed.Op.ServiceHash
		}
		if slot := &t.table[i][t.lot(c.Service)>>32%slots]; c.Kinds&r.kind != 0 && t.displaces(&c, slot) {
			*slot = c
		}
	}
}

func (t *notables) lot(service uint64) uint64 { return (service ^ t.round) * 0x9e3779b97f4a7c15 }

// displaces draws lots between services, so that a busy one has no better chance than a quiet one.
func (t *notables) displaces(c, held *candidate) bool {
	if held.Kinds != 0 && held.Service != c.Service {
		return t.lot(c.Service) < t.lot(held.Service)
	}
	return c.Reason != exact.Slow || c.Duration >= held.Duration
}

func (t *notables) take() (list []candidate) {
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

// chooser picks exemplars fairly: the reasons take turns, and within one, the
// services that have waited longest go first.
type chooser struct {
	chosen *simplelru.LRU[subject, int64]
}

type subject struct {
	reason  exact.Kinds
	service uint64
}

func newChooser() chooser {
	chosen, _ := simplelru.NewLRU[subject, int64](1<<14, nil)
	return chooser{chosen}
}

// choose returns at most n candidates, one for a subject.
func (ch chooser) choose(candidates []candidate, n int) (picks []candidate) {
	last := func(c candidate) int64 { t, _ := ch.chosen.Peek(subject{c.Reason, c.Service}); return t }
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(last(a), last(b)), cmp.Compare(b.Duration, a.Duration))
	})
	queues := map[exact.Kinds][]candidate{}
	seen := map[subject]bool{}
	for _, c := range candidates {
		if s := (subject{c.Reason, c.Service}); !seen[s] {
			seen[s], queues[c.Reason] = true, append(queues[c.Reason], c)
		}
	}
	for turn := range len(seen) {
		for _, r := range reasons {
			if q := queues[r.kind]; turn < len(q) && len(picks) < n {
				picks = append(picks, q[turn])
				ch.chosen.Add(subject{r.kind, q[turn].Service}, time.Now().UnixNano())
			}
		}
	}
	return picks
}
