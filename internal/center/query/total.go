package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/background"
	"tracefold/internal/center/sums"
	"tracefold/internal/span/hist"
)

// total is the answer to a SumsQuery in the making: the sum of some pieces. Pieces can be added and taken away
// at any time, and reading it again costs only as much as has changed. One goroutine uses it at a time.
type total struct {
	SumsQuery
	engine    *Engine
	adders    []*adder    // each has the rows of some services, so that they can work side by side
	names     *sums.Names // if it has calls
	kept      bool        // it will be used again
	pace      *ownPace    // while it is being changed for a query with ReadsLeft
	bytes     atomic.Int64
	usualKeys int // how many keys of rows its adders knew when it was first read

	mu     sync.Mutex // for adders that meet new labels
	lines  map[Labels]*line
	sorted []*line
	fresh  []*line // those that are not yet among the sorted
}

// line is a series in the making.
type line struct {
	Labels
	shares []*tally
	points []Point // as last read, if they are small
}

// wideAdders is how many adders share the rows of all services.
const wideAdders = 16

func (e *Engine) newTotal(q SumsQuery, scopes []scope) *total {
	t := &total{SumsQuery: q, engine: e, adders: make([]*adder, wideAdders), lines: map[Labels]*line{}}
	if q.Service != "" {
		t.adders = t.adders[:1]
	}
	if q.calls() {
		t.names = e.ledger.Known().Names()
	}
	for i := range t.adders {
		t.adders[i] = newAdder(e, q, scopes)
		t.adders[i].total, t.adders[i].namer = t, t.names.Namer()
		t.adders[i].namer.WithoutDimensions, t.adders[i].namer.Lends = t.withoutDimensions(), true
	}
	return t
}

// withoutDimensions reports whether q tells no rows apart by their dimensions.
func (q *SumsQuery) withoutDimensions() bool {
	return len(q.Dimensions)+len(q.MatchDimensions)+len(q.ByDimensions) == 0 && q.callerRegions == nil && q.By&ByVersion == 0
}

// rename has the total go on with the present names of peers, and reports whether it can. It cannot if one of its rows,
// which are of windows before a time, would then be taken away under another name than it was added with.
func (t *total) rename(before time.Time) bool {
	if !t.calls() {
		return true
	}
	names := t.engine.ledger.Known().Names()
	if names == t.names {
		return true
	}
	// Its adders know nothing of the blocks that a match passed over.
	if t.MatchService != nil || slices.ContainsFunc(t.adders, func(a *adder) bool { return !a.namer.WouldRepeat(names, before) }) {
		return false
	}
	t.names = names
	for _, a := range t.adders {
		a.namer.Names = names
	}
	return true
}

// adderOf returns the number of the adder that gets a service's blocks.
func (t *total) adderOf(service string) int {
	return int(xxh3.HashString(service) % uint64(len(t.adders)))
}

// tally returns an adder's rows of some labels and share.
func (t *total) tally(a *adder, labels Labels, s share) *tally {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[labels]
	if l == nil {
		l = &line{Labels: labels}
		t.lines[labels], t.fresh, a.grown = l, append(t.fresh, l), a.grown+lineBytes
	}
	i := slices.IndexFunc(l.shares, func(other *tally) bool { return other.share == s && other.adder == a })
	if i >= 0 {
		return l.shares[i]
	}
	i, _ = slices.BinarySearchFunc(l.shares, s, func(other *tally, s share) int { return other.compare(s) })
	a.grown += tallyBytes
	l.shares = slices.Insert(l.shares, i, &tally{share: s, adder: a})
	return l.shares[i]
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// scratch is the memory in which one task reads lines.
type scratch struct {
	sums.Scratch
	durations hist.Histogram
	parts     [2]hist.Histogram // see valueOf
	weigher   sums.Weigher
}

// series returns the sum so far, sorted. The caller may change it.
func (t *total) series(ctx context.Context, u *usage) ([]*Series, error) {
	const linesPerTask = 512
	t.sortFresh()
	all := make([]Series, len(t.sorted))
	size := min(max(len(all)/(2*background.Cores()), 1), linesPerTask)
	err := t.engine.WorkOnEach(ctx, (len(all)+size-1)/size, func(task int) (err error) {
		s := scratches.Get().(*scratch)
		defer scratches.Put(s)
		for i := task * size; i < min((task+1)*size, len(all)) && err == nil; i++ {
			all[i].Labels = t.sorted[i].Labels
			if all[i].Points, err = t.points(t.sorted[i], s); err == nil && !t.small() {
				err = u.take(bucketBytes * all[i].buckets())
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	found := make([]*Series, 0, len(all))
	for i := range all {
		if len(all[i].Points) > 0 {
			found = append(found, &all[i])
		}
	}
	t.tidy(len(found))
	return slices.Concat(found, t.doubts(), t.receivers()), nil
}

// tidy lets go of the rows that were added, once all lines have been read. Names come and go, so it also forgets those without spans when they are many.
func (t *total) tidy(live int) {
	keys := 0
	for _, a := range t.adders {
		a.rows.Reset()
		a.namer.Release()
		a.unpacker, a.row = sums.Unpacker{}, sums.Row{}
		a.waiting, a.touched, keys = 0, nil, keys+a.known
	}
	if t.usualKeys = cmp.Or(t.usualKeys, keys); !t.kept || len(t.sorted) <= 2*live && keys <= 2*t.usualKeys {
		return
	}
	t.usualKeys = 0
	for _, a := range t.adders {
		t.bytes.Add(-a.forgetKeys())
	}
	t.sorted = slices.DeleteFunc(t.sorted, func(l *line) bool {
		before := len(l.shares)
		if l.shares = slices.DeleteFunc(l.shares, func(rows *tally) bool { return len(rows.steps) == 0 }); len(l.shares) == 0 {
			delete(t.lines, l.Labels)
			t.bytes.Add(-lineBytes)
		}
		t.bytes.Add(tallyBytes * int64(len(l.shares)-before))
		return len(l.shares) == 0
	})
}

// small reports whether the answer's points have no whole histograms.
func (q *SumsQuery) small() bool { return q.CountsOnly || q.Quantiles != nil }

func (t *total) sortFresh() {
	slices.SortFunc(t.fresh, func(a, b *line) int { return a.compare(&b.Labels) })
	old := len(t.sorted) - 1
	t.sorted = append(t.sorted, t.fresh...)
	for to, next := len(t.sorted)-1, len(t.fresh)-1; next >= 0; to-- {
		if old >= 0 && t.sorted[old].compare(&t.fresh[next].Labels) > 0 {
			t.sorted[to], old = t.sorted[old], old-1
		} else {
			t.sorted[to], next = t.fresh[next], next-1
		}
	}
	t.fresh = nil
}

// points returns a line's points, from the last time if nothing has changed.
func (t *total) points(l *line, s *scratch) (_ []Point, err error) {
	if !t.kept || !t.small() {
		return t.addShares(l, s)
	}
	if slices.ContainsFunc(l.shares, func(t *tally) bool { return t.changed }) {
		l.points, err = t.addShares(l, s)
	}
	points := slices.Clone(l.points)
	for i := range points {
		points[i].Durations, points[i].weighted = slices.Clone(points[i].Durations), cloneEstimate(points[i].weighted)
	}
	return points, err
}

// addShares works out a line's points.
func (t *total) addShares(l *line, s *scratch) ([]Point, error) {
	var sum Series
	var byWeight weighted
	if slices.ContainsFunc(l.shares, func(rows *tally) bool { return rows.weight > 1 }) {
		byWeight = weighted{}
	}
	lent := t.Quantiles != nil && t.Step == 0 // its one histogram is thinned, so it needs no memory of its own
	for _, rows := range l.shares {
		t.bytes.Add(-rows.dropEmpty())
		err := rows.values(s, t.kept, func(start int64, v *sums.Value) {
			if rows.excused {
				v.Errors = 0
			}
			if sum.Points == nil {
				if sum.Points = make([]Point, 0, len(rows.steps)); lent {
					sum.Points = append(sum.Points, Point{Value: sums.Value{Durations: s.durations[:0]}})
				}
			}
			if byWeight.add(rows.share, rows.adder.timeOf(start), v); byWeight != nil && t.onlyEstimates {
				v.Durations = v.Durations[:0]
			}
			sum.add(rows.adder.timeOf(start), v, rows.withdrawn)
		})
		if err != nil {
			return nil, err
		}
		rows.changed = false
	}
	byWeight.estimate(sum.Points, t.Quantiles)
	for i := 0; i < len(sum.Points) && t.Quantiles != nil; i++ {
		p := &sum.Points[i]
		s.durations, p.Durations = p.Durations, p.Durations.Accumulate().Thin(t.Quantiles)
	}
	return sum.Points, nil
}

func (l *Labels) compare(other *Labels) int {
	if order := strings.Compare(l.Service, other.Service); order != 0 {
		return order
	}
	if order := strings.Compare(l.Name, other.Name); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(l.Kind, other.Kind), cmp.Compare(l.Status, other.Status), cmp.Compare(l.Dimensions, other.Dimensions), cmp.Compare(l.flags(), other.flags()),
		cmp.Compare(l.Weight, other.Weight))
}

func (l *Labels) flags() int { return bits(l.Nested, l.Refused, l.Unknown, l.Unjudged, l.Root) }

func (s *Series) buckets() (n int64) {
	for i := range s.Points {
		if n += int64(cap(s.Points[i].Durations)); s.Points[i].weighted != nil {
			n += int64(cap(s.Points[i].weighted.Durations))
		}
	}
	return n
}

// find returns the place of the point at start, or where it belongs.
func (s *Series) find(start time.Time) (i int, found bool) {
	if i = len(s.Points); i == 0 || s.Points[i-1].Start.Before(start) {
		return i, false
	}
	return slices.BinarySearchFunc(s.Points, start, func(p Point, start time.Time) int { return p.Start.Compare(start) })
}

// add adds v to the point at start, or takes it away. It does not keep v.
func (s *Series) add(start time.Time, v *sums.Value, withdrawn bool) {
	i, found := s.find(start)
	if !found {
		s.Points = slices.Insert(s.Points, i, Point{Start: start})
	}
	if !withdrawn {
		s.Points[i].Add(v)
	} else if s.Points[i].Withdraw(v); s.Points[i].Count == 0 && s.Points[i].Errors == 0 {
		s.Points = slices.Delete(s.Points, i, i+1)
	}
}
