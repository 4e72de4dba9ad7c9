package webui

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/query"
)

const (
	maxShapes     = 20  // of each kind: frequent, new, and changed in share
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
	New    int     `json:"new"` // how many shapes are, of which Shapes may have only the most frequent
	// Only is the regions that were read, if there are too many to read all. Without is as in pairing.
	Only    []string `json:"only,omitempty"`
	Without []string `json:"without"`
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
	Trees       uint64  `json:"trees"`
	Share       float64 `json:"share"`
	ShareBefore float64 `json:"share_before"`
	New         bool    `json:"new"`
	Paths       []path  `json:"paths"`
}

func (s *server) trees(r *http.Request, f query.Filter) (any, error) {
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
		key += version
	}
	return s.callTrees.get(r.Context(), fmt.Sprint(key, p.base == nil), func() (*trees, error) {
		t := &trees{Without: p.without}
		if t.Only, err = s.ration(r.Context(), &q); err != nil {
			return nil, err
		}
		return t, s.compareTrees(r.Context(), t, q, p.base)
	})
}

func (s *server) compareTrees(ctx context.Context, t *trees, q query.ShapeQuery, base *query.Filter) error {
	before, was := &query.Shapes{Paths: &query.Path{}}, q
	c := comparison{shares: map[uint64]float64{}}
	var baseline errgroup.Group // beside the range itself
	if base != nil {
		was.Filter, was.Timed = rangeOf(*base).in(q.Filter), func(*query.Shapes) []int { return nil }
		baseline.Go(func() (err error) {
			if before, err = s.shapes(ctx, was); err != nil {
				return err
			}
			t.Before, c.trees = new(censusOf(before)), before.Trees
			for _, one := range before.Shapes {
				c.shares[one.ID] = one.Share
			}
			return nil
		})
	}
	q.Timed = func(all *query.Shapes) []int {
		_ = baseline.Wait() // it is checked below
		return c.notable(all)
	}
	now, err := s.shapes(ctx, q)
	if err = cmp.Or(err, baseline.Wait()); err != nil {
		return err
	}
	t.Now, t.Spots, t.Shapes = censusOf(now), spots(now, before), []shape{}
	t.Paths = outline(now.Paths, before.Paths, now.Paths.Trees(), before.Paths.Trees(), maxPaths)
	for _, one := range now.Shapes {
		if c.isNew(one, now) {
			t.New++
		}
		if one.Paths != nil {
			t.Shapes = append(t.Shapes, shape{
				ID:          fmt.Sprintf("%016x", one.ID),
				Spans:       one.Spans,
				Trees:       one.Trees,
				Share:       one.Share,
				ShareBefore: c.shares[one.ID],
				New:         c.isNew(one, now),
				Paths:       outline(one.Paths, nil, one.Trees, 0, maxShapePaths),
			})
		}
	}
	return nil
}

// ration sets how many models q reads: fewer if they are large, as the time for one grows roughly with the square root
// of its spans. If that is less than one for each region, it keeps the service's busiest, and returns them.
func (s *server) ration(ctx context.Context, q *query.ShapeQuery) (only []string, _ error) {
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

func (s *server) shapes(ctx context.Context, q query.ShapeQuery) (*query.Shapes, error) {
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
func (s *server) busiest(ctx context.Context, q query.ShapeQuery) (f query.Filter, found bool, err error) {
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

// comparison is the baseline's trees, by shape and in all.
type comparison struct {
	shares map[uint64]float64
	trees  uint64
}

// isNew is false for a shape so rare that the baseline could well lack it by chance.
func (c comparison) isNew(s query.Counted, all *query.Shapes) bool {
	const odds = 1e-4
	return c.shares[s.ID] == 0 && math.Pow(share(all.Trees, all.Trees+c.trees), float64(s.Trees)) < odds
}

// notable picks the shapes to show.
func (c comparison) notable(all *query.Shapes) []int {
	order := make([]int, len(all.Shapes))
	for i := range order {
		order[i] = i
	}
	chosen := slices.Clone(first(order, maxShapes))
	if c.trees == 0 {
		return chosen
	}
	fresh := slices.DeleteFunc(slices.Clone(order), func(i int) bool { return !c.isNew(all.Shapes[i], all) })
	moved := func(i int) float64 {
		return math.Abs(all.Shapes[i].Share - c.shares[all.Shapes[i].ID])
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(moved(b), moved(a)) })
	chosen = slices.Concat(chosen, first(fresh, maxShapes), first(order, maxShapes))
	slices.Sort(chosen)
	return slices.Compact(chosen)
}
