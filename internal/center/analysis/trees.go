package analysis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
)

const (
	maxShapes     = 20  // of each kind: frequent, new, gone, and changed in share
	maxPaths      = 400 // of all shapes together
	maxShapePaths = 100
)

// trees is a service's call trees in one range, beside those of a baseline if there is one.
type trees struct {
	Now    census  `json:"now"`
	Before *census `json:"before"`
	Paths  []path  `json:"paths"`
	Spots  []*spot `json:"spots"`
	Shapes []shape `json:"shapes"`
	// New and Gone are how many shapes are so. Shapes may have only the most frequent of them.
	New  int `json:"new"`
	Gone int `json:"gone"`
	// Only is the regions that were read, if there are too many to read all. Without is as in pairing.
	Only    []string `json:"only,omitempty"`
	Without []string `json:"without"`
	Late    []string `json:"late,omitempty"` // see findCuts
	// These are how many totals of services and how many operations Spots leaves out, and how many paths at the top Paths does.
	OmittedServices   int `json:"omitted_services,omitempty"`
	OmittedOperations int `json:"omitted_operations,omitempty"`
	OmittedEntries    int `json:"omitted_entries,omitempty"`
	countedOnly
}

// census says what the figures rest on.
type census struct {
	Trees    uint64  `json:"trees"`
	Distinct int     `json:"distinct"`
	Read     int     `json:"read"`
	Models   int     `json:"models"`
	Dealt    int     `json:"dealt"`
	Mean     float64 `json:"mean_ns"`
	// Estimated means that all but Trees count a sampled tree as all those that it stands for.
	Estimated bool `json:"estimated"`
}

func censusOf(s *query.Shapes) census {
	var nanos float64
	for _, top := range s.Paths.Children {
		nanos += top.Durations.Sum()
	}
	return census{
		Trees:     s.Trees,
		Distinct:  s.Distinct,
		Read:      s.Read,
		Models:    s.Models,
		Dealt:     s.Dealt,
		Mean:      nanos / float64(max(s.Paths.Trees(), 1)),
		Estimated: s.Sampled,
	}
}

type shape struct {
	ID          string  `json:"id"`
	Spans       uint64  `json:"spans"`
	Trees       uint64  `json:"trees"` // of the baseline, if it is gone
	Share       float64 `json:"share"`
	ShareBefore float64 `json:"share_before"`
	novelty
	Paths []path `json:"paths"`
}

// novelty says that a shape or a call is in only one of the two ranges.
type novelty struct {
	New  bool `json:"new,omitempty"`
	Gone bool `json:"gone,omitempty"`
	// Unsampled means that the baseline's sample lacks it, but not all of the baseline was read.
	Unsampled bool `json:"unsampled,omitempty"`
}

func noveltyOf(inBaseline absence) novelty {
	return novelty{New: inBaseline == absent, Unsampled: inBaseline == unsampled}
}

func (s *Server) trees(r *http.Request, f query.Filter) (any, error) {
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	if r.Form.Get("role") == servedSpans {
		f.Kind = query.Served
	}
	p, err := s.ofModels().pair(r.Context(), f, base)
	if err != nil {
		return nil, err
	}
	q := query.ShapeQuery{Filter: p.now, Operation: r.Form.Get("operation")}
	key := fmt.Sprintf("%q %q %q %q", q.Operation, q.Kind, q.Dimensions, p.without)
	for _, f := range []*query.Filter{&p.now, cmp.Or(p.base, &p.now)} {
		version, err := s.engine.ModelsVersion(r.Context(), *f)
		if err != nil {
			return nil, err
		}
		joins, err := s.engine.Version(r.Context(), *f)
		if err != nil {
			return nil, err
		}
		key += version + joins
	}
	return shared(r.Context(), s.engine, s.callTrees, fmt.Sprint("trees ", key, p.base == nil), func() (*trees, error) {
		t := &trees{Without: p.without}
		if t.Only, err = s.ration(r.Context(), &q); err != nil {
			return nil, err
		}
		return t, s.compareTrees(r.Context(), t, q, p.base)
	})
}

// widening is how many times its sample a range may be, for all of it to be read when the sample shows a difference.
const widening = 10

func (s *Server) compareTrees(ctx context.Context, t *trees, q query.ShapeQuery, base *query.Filter) error {
	var was *query.ShapeQuery
	if base != nil {
		was = new(q)
		was.Filter = rangeOf(*base).in(q.Filter)
	}
	both, err := s.readSides(ctx, q, was)
	if err != nil {
		return err
	}
	widen := func(q *query.ShapeQuery, sample *side) bool {
		affordable := !sample.whole() && sample.Models <= widening*sample.Read
		if affordable {
			q.Models, q.Bytes = math.MaxInt, 0
		}
		return affordable
	}
	if both.mixDiffers() {
		if now, before := widen(&q, both.now), widen(was, both.before); now || before {
			if wide, err := s.readSides(ctx, q, was); err == nil {
				both = wide
			} else if !errors.Is(err, query.ErrLimit) { // the samples are still an answer
				return err
			}
		}
	}
	t.CountedOnly = lackingTraces(both.now.Incomplete, both.before.Incomplete)
	if slices.ContainsFunc(t.CountedOnly, func(m mark.Mark) bool { return m.Reason.Code == mark.OtherCounted }) {
		both.now.cut, both.before.cut = true, true
	}
	if t.Now = censusOf(both.now.Shapes); base != nil {
		if t.Late, err = s.findCuts(ctx, both, q.Filter, was.Filter); err != nil {
			return err
		}
		t.Before = new(censusOf(both.before.Shapes))
	}
	t.listSpots(spots(both))
	t.Paths, t.OmittedEntries = outline(both.now.Paths, both.now.Paths.Trees(), maxPaths, &both)
	t.listShapes(both)
	return cmp.Or(both.now.err, both.before.err)
}

// readSides reads a range, and beside it the baseline if there is one.
func (s *Server) readSides(ctx context.Context, q query.ShapeQuery, was *query.ShapeQuery) (both sides, _ error) {
	both.before = &side{Shapes: &query.Shapes{Paths: &query.Path{}}}
	var baseline errgroup.Group
	if was != nil {
		was.Timed = func(*query.Shapes) []int { return nil }
		baseline.Go(func() error {
			sample, err := s.shapes(ctx, *was)
			if err == nil {
				both.before = s.sideOf(ctx, was.Filter, sample)
			}
			return err
		})
	}
	q.Timed = func(all *query.Shapes) []int {
		_ = baseline.Wait() // it is checked below
		return notable(&side{Shapes: all}, both.before)
	}
	sample, err := s.shapes(ctx, q)
	if err = cmp.Or(err, baseline.Wait()); err == nil {
		both.now = s.sideOf(ctx, q.Filter, sample)
	}
	return both, err
}

// listShapes lists the range's notable shapes, and then the baseline's that are gone.
func (t *trees) listShapes(both sides) {
	t.Shapes = []shape{}
	add := func(one query.Counted, now, before float64, n novelty) {
		paths, _ := outline(one.Paths, one.Trees, maxShapePaths, nil) // a shape has one top
		t.Shapes = append(t.Shapes, shape{fmt.Sprintf("%016x", one.ID), one.Spans, one.Trees, now, before, n, paths})
	}
	for _, one := range both.now.Shapes.Shapes {
		n := noveltyOf(both.before.ofShape(one, both.now))
		if n.New {
			t.New++
		}
		if one.Paths != nil {
			add(one, one.Share, both.before.shares[one.ID], n)
		}
	}
	for _, one := range both.before.Shapes.Shapes {
		if both.now.ofShape(one, both.before) != absent {
			continue
		}
		if t.Gone++; t.Gone <= maxShapes {
			one.Paths = one.Untimed()
			add(one, 0, one.Share, novelty{Gone: true})
		}
	}
}

// ration sets how many models q reads: fewer if they are large, as the time for one grows roughly with the square root
// of its spans. If that is less than one for each region, it keeps the service's busiest, and returns them.
func (s *Server) ration(ctx context.Context, q *query.ShapeQuery) (only []string, _ error) {
	const leastModels, mostModels, effort, mostBytes = 2, 200, 4000, 4 << 20
	windows, err := s.engine.States(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	largest := uint64(1)
	for _, w := range windows {
		largest = max(largest, w.Spans)
	}
	q.Bytes, q.Models = mostBytes, min(max(int(effort/math.Sqrt(float64(largest))), leastModels), mostModels)
	answer, err := s.engine.Sums(ctx, countsOf(*q, 0))
	if err != nil || len(answer.Series) == 0 {
		return nil, err
	}
	busiest := slices.SortedStableFunc(slices.Values(answer.Series), func(a, b *query.Series) int { return cmp.Compare(b.Points[0].Count, a.Points[0].Count) })
	q.Regions = nil
	for _, series := range first(busiest, q.Models) {
		q.Regions = append(q.Regions, series.Region)
	}
	if len(q.Regions) < len(busiest) {
		only = q.Regions
	}
	return only, nil
}

// countsOf asks how many spans each region has that may be the tops of q's trees.
func countsOf(q query.ShapeQuery, step time.Duration) query.SumsQuery {
	counts := query.SumsQuery{Filter: q.Filter, By: query.ByRegion, Step: step, CountsOnly: true}
	counts.Named(q.Operation)
	return counts
}

func (s *Server) shapes(ctx context.Context, q query.ShapeQuery) (*query.Shapes, error) {
	sampled, err := s.engine.Shapes(ctx, q)
	if err != nil || sampled.Trees > 0 || sampled.Read == sampled.Models {
		return sampled, err
	}
	// The sample missed a rare service or operation.
	var found bool
	if q.Filter, found, err = s.busiest(ctx, q); !found {
		return sampled, err
	}
	narrow, err := s.engine.Shapes(ctx, q)
	if err == nil {
		narrow.Models = sampled.Models
	}
	return narrow, err
}

// busiest returns the region and step in which the query's operation has the most spans.
func (s *Server) busiest(ctx context.Context, q query.ShapeQuery) (f query.Filter, found bool, err error) {
	regions, err := s.regions(ctx, q.Filter)
	if err != nil {
		return f, false, err
	}
	sq := countsOf(q, stepFor(q.Filter, regions))
	answer, err := s.engine.Sums(ctx, sq)
	if err != nil {
		return f, false, err
	}
	var most uint64
	for _, series := range answer.Series {
		for _, p := range series.Points {
			if end := p.Start.Add(sq.Step); p.Count > most && !p.Start.Before(q.From) && !end.After(q.To) {
				most = p.Count
				f = interval{p.Start, end}.in(q.Filter)
				f.Regions = []string{series.Region}
			}
		}
	}
	return f, most > 0, nil
}

// notable picks the shapes to show: the most frequent, those that the baseline's sample lacks, and those whose share moved most.
func notable(now, before *side) []int {
	all := now.Shapes.Shapes
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	chosen := slices.Clone(first(order, maxShapes))
	if before.Trees == 0 {
		return chosen
	}
	fresh := slices.DeleteFunc(slices.Clone(order), func(i int) bool { return before.shares[all[i].ID] > 0 || !before.expected(all[i].Trees, now) })
	moved := func(i int) float64 { return math.Abs(all[i].Share - before.shares[all[i].ID]) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(moved(b), moved(a)) })
	chosen = slices.Concat(chosen, first(fresh, maxShapes), first(order, maxShapes))
	slices.Sort(chosen)
	return slices.Compact(chosen)
}
