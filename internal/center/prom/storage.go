package prom

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/center/runs"
)

// source is the engine's storage for one query. It makes a sample for exactly the
// times that the engine will ask about, so nothing is carried into a gap.
type source struct {
	storage.Querier // for the label methods, which the engine does not call
	*query.Snapshot
	plan
	expr parser.Expr
	cfg  Config
	now  time.Time
	// instant is the time of an instant query, unless that is in the future.
	instant time.Time
	runs    []runs.Run // the earlier ones of its expression
	ruler   bool       // see Query
	graph   bool       // it is a range query

	outagesAsGaps bool // see Query
	// earliest is the first time at which the query evaluates a selector.
	earliest time.Time

	keys  []string   // of all dimensions, once they are needed
	older dimensions // those of otherNames that the query names

	liveViews map[string]recent.View // by region

	err error // of the first read that failed

	mu              sync.Mutex
	warnings, infos []string
}

// Select implements storage.Querier.
func (src *source) Select(ctx context.Context, _ bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
	var series []promql.Series
	if i, _ := strconv.Atoi(ms[len(ms)-1].Value); src.err == nil {
		series, src.err = src.read(ctx, src.selectors[i], hints)
	}
	if src.err != nil {
		return storage.ErrSeriesSet(src.err)
	}
	return &seriesSet{rest: series}
}

func (src *source) regions(s *selector) (regions []*ledger.Region) {
	for _, r := range src.Regions {
		if s.matchers.allow(labelRegion, r.Name) {
			regions = append(regions, r)
		}
	}
	return regions
}

func (src *source) read(ctx context.Context, s *selector, hints *storage.SelectHints) (all []promql.Series, err error) {
	if s.isLive() {
		return src.readLive(ctx, s, hints)
	}
	regions := src.regions(s)
	if len(regions) == 0 {
		return nil, nil
	}
	g, err := newGrid(s, hints, regions)
	if err != nil || len(g.times) == 0 {
		return nil, err
	}
	for _, m := range s.metrics {
		read := src.counter
		if m.dialect == nil {
			read = src.gauge
		}
		series, err := read(ctx, s, m, g, regions)
		if err != nil {
			return nil, err
		}
		all = append(all, series...)
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	for i := 1; i < len(all); i++ {
		if labels.Equal(all[i-1].Metric, all[i].Metric) {
			return nil, fmt.Errorf("%w: the rates of two metrics have the same labelset %s", errEvaluation, all[i].Metric)
		}
	}
	return all, src.chargeLabels(all)
}

// grid is the times at which a selector is evaluated. Those in one window share a slot.
type grid struct {
	times []int64 // in milliseconds
	slot  []int   // of each time
	slots []time.Time
}

func newGrid(s *selector, hints *storage.SelectHints, regions []*ledger.Region) (*grid, error) {
	var window int64
	for _, r := range regions {
		for _, length := range r.Lengths(time.UnixMilli(hints.Start-1), time.UnixMilli(hints.End)) {
			window = gcd(window, max(length.Milliseconds(), 1))
		}
	}
	return gridOf(s, hints, window)
}

// gridOf returns the grid for windows of so many milliseconds.
func gridOf(s *selector, hints *storage.SelectHints, window int64) (*grid, error) {
	first, step := hints.Start, hints.Step
	switch offset := s.node.OriginalOffset.Milliseconds(); {
	case s.matrix:
		first = ceil(first, window)
		step = window
	case s.node.Timestamp != nil || step == 0:
		step = hints.End - first + 1
	case s.inSubquery:
		first = ceil(first+offset, step) - offset
	}
	if (hints.End-first)/step >= maxTimes {
		return nil, fmt.Errorf("%w: a selector covers over %d windows or steps", query.ErrLimit, maxTimes)
	}
	g := &grid{}
	for t := first; t <= hints.End; t += step {
		if end := time.UnixMilli(ceil(t, window)).UTC(); len(g.slots) == 0 || end.After(g.slots[len(g.slots)-1]) {
			g.slots = append(g.slots, end)
		}
		g.times = append(g.times, t)
		g.slot = append(g.slot, len(g.slots)-1)
	}
	return g, nil
}

func ceil(n, step int64) int64 { return n + (step-n%step)%step }

func gcd[T ~int64](a, b T) T {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// ends returns the end of the region's window that each slot shows. That is the one that holds its time, unless the query is moved back.
func (src *source) ends(s *selector, g *grid, r *ledger.Region) []time.Time {
	back := src.movedBack(s, r)
	if back > 0 {
		src.note(&src.infos, fmt.Sprintf("%s is shown as of %s, the end of its last whole window", r.Name, s.filled[r].Format(time.RFC3339)))
	}
	ends := make([]time.Time, len(g.slots))
	for i, t := range g.slots {
		ends[i] = r.End(t).Add(-back)
	}
	return ends
}

// shows reports whether a region has a sample in a slot. A range has one only where a window of that region ends.
func (g *grid) shows(s *selector, r *ledger.Region, slot int) bool {
	return !s.matrix || r.End(g.slots[slot]).Equal(g.slots[slot])
}

// warn notes what a region lacks in a range.
func (src *source) warn(s *selector, r *ledger.Region, from, to time.Time) {
	if present := ledger.Ceil(src.now, r.Length); to.After(present) && present.After(r.Next) {
		to = present
	}
	gaps := slices.DeleteFunc(r.Gaps(from, to, false), func(gap ledger.Range) bool { return gap.State == ledger.Pending && src.onTime(r) })
	incomplete := r.Incomplete(from, to)
	if s.readsEdges() {
		incomplete = append(incomplete, src.Unjoined(r, from, to)...)
	}
	src.note(&src.warnings, api.Warnings(query.Coverage{Gaps: gaps, Incomplete: incomplete})...)
}

// warnOfHistory notes that a selector looks back further than a region's first window.
func (src *source) warnOfHistory(r *ledger.Region, from time.Time) {
	if r.Epoch > 0 && from.Before(r.First) {
		src.note(&src.warnings, fmt.Sprintf("%s has no history before %s, and the query reaches back further", r.Name, r.First.Format(time.RFC3339)))
	}
}

func (src *source) note(list *[]string, lines ...string) {
	src.mu.Lock()
	defer src.mu.Unlock()
	*list = append(*list, lines...)
}

// Sizes in memory, with the engine's copy.
const seriesBytes, sampleBytes = 600, 32

// floats makes a series that has a sample wherever value returns true for the slot.
func (g *grid) floats(l labels.Labels, value func(slot int) (float64, bool)) promql.Series {
	s := promql.Series{Metric: l, Floats: make([]promql.FPoint, 0, len(g.times))}
	for i, t := range g.times {
		if v, ok := value(g.slot[i]); ok {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: v})
		}
	}
	return s
}

// bytes is the memory of so many series.
func (g *grid) bytes(series int) int64 {
	return int64(series) * (seriesBytes + sampleBytes*int64(len(g.times)))
}

type seriesSet struct {
	rest    []promql.Series
	current promql.Series
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.current, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return promql.NewStorageSeries(s.current) }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
