package webui

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/query"
)

const (
	maxShapes     = 20  // of each kind: frequent, new, and changed in share
	maxPaths      = 400 // of all shapes together
	maxShapePaths = 100
	maxSpots      = 100
)

// trees is a service's call trees in one range, beside those of a baseline if there is one.
type trees struct {
	Now    census  `json:"now"`
	Before *census `json:"before"`
	Paths  []path  `json:"paths"`
	Spots  []*spot `json:"spots"`
	Shapes []shape `json:"shapes"`
}

// census says what the figures rest on.
type census struct {
	Trees    uint64  `json:"trees"`
	Distinct int     `json:"distinct"`
	Read     int     `json:"read"`
	Models   int     `json:"models"`
	Dealt    int     `json:"dealt"`
	Mean     float64 `json:"mean_ns"`
}

func censusOf(s *query.Shapes) census {
	var nanos float64
	for _, top := range s.Paths.Children {
		nanos += top.Durations.Sum()
	}
	return census{
		Trees:    s.Trees,
		Distinct: s.Distinct,
		Read:     s.Read,
		Models:   s.Models,
		Dealt:    s.Dealt,
		Mean:     nanos / float64(max(s.Trees, 1)),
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

// spot is an operation's own time on the critical path, wherever it is called, per tree.
type spot struct {
	Service   string  `json:"service"`
	Operation string  `json:"operation"`
	Now       float64 `json:"now_ns"`
	Before    float64 `json:"before_ns"`
}

func (s *server) trees(r *http.Request, f query.Filter) (any, error) {
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	q := query.ShapeQuery{Filter: f, Operation: r.Form.Get("operation")}
	version, err := s.engine.ModelsVersion(r.Context(), f)
	var baseVersion string
	if err == nil && base != nil {
		baseVersion, err = s.engine.ModelsVersion(r.Context(), *base)
	}
	if err != nil {
		return nil, err
	}
	key := fmt.Sprintf("%q %q %q", q.Operation, version, baseVersion)
	return s.callTrees.get(r.Context(), key, func() (*trees, error) { return s.compareTrees(r.Context(), q, base) })
}

func (s *server) compareTrees(ctx context.Context, q query.ShapeQuery, base *query.Filter) (*trees, error) {
	before, was, t := &query.Shapes{Paths: &query.Path{}}, q, &trees{}
	c := comparison{counts: map[uint64]uint64{}}
	var baseline errgroup.Group // beside the range itself
	if base != nil {
		was.Filter, was.Timed = *base, func(*query.Shapes) []int { return nil }
		baseline.Go(func() (err error) {
			if before, err = s.shapes(ctx, was); err != nil {
				return err
			}
			t.Before, c.trees = new(censusOf(before)), before.Trees
			for _, one := range before.Shapes {
				c.counts[one.ID] = one.Trees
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
		return nil, err
	}
	t.Now, t.Spots, t.Shapes = censusOf(now), spots(now, before), []shape{}
	t.Paths = outline(now.Paths, before.Paths, now.Trees, before.Trees, maxPaths)
	for _, one := range now.Shapes {
		if one.Paths != nil {
			t.Shapes = append(t.Shapes, shape{
				ID:          fmt.Sprintf("%016x", one.ID),
				Spans:       one.Spans,
				Trees:       one.Trees,
				Share:       share(one.Trees, now.Trees),
				ShareBefore: share(c.counts[one.ID], before.Trees),
				New:         c.isNew(one, now),
				Paths:       outline(one.Paths, nil, one.Trees, 0, maxShapePaths),
			})
		}
	}
	return t, nil
}

// shapes reads fewer models if they are large. The time for one grows roughly with
// the square root of its spans.
func (s *server) shapes(ctx context.Context, q query.ShapeQuery) (*query.Shapes, error) {
	const mostModels, effort, mostBytes = 200, 4000, 4 << 20
	windows, err := s.engine.States(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	largest, leastModels := uint64(1), 1
	for _, w := range windows {
		largest = max(largest, w.Spans)
		if w.Region != windows[0].Region {
			leastModels = 2
		}
	}
	q.Bytes = mostBytes
	q.Models = min(max(int(effort/math.Sqrt(float64(largest))), leastModels), mostModels)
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
	sq := query.SumsQuery{Filter: q.Filter, By: query.ByRegion, Step: stepFor(q.Filter, regions), CountsOnly: true}
	if q.Operation != "" {
		sq.MatchName = func(name string) bool { return name == q.Operation }
	}
	answer, err := s.engine.Sums(ctx, sq)
	if err != nil {
		return f, false, err
	}
	var most uint64
	for _, series := range answer.Series {
		for _, p := range series.Points {
			if end := p.Start.Add(sq.Step); p.Count > most && !p.Start.Before(q.From) && !end.After(q.To) {
				most = p.Count
				f = query.Filter{From: p.Start, To: end, Regions: []string{series.Region}, Service: q.Service}
			}
		}
	}
	return f, most > 0, nil
}

func share(part, whole uint64) float64 { return float64(part) / float64(max(whole, 1)) }

// comparison is the baseline's trees, by shape and in all.
type comparison struct {
	counts map[uint64]uint64
	trees  uint64
}

// isNew is false for a shape so rare that the baseline could well lack it by chance.
func (c comparison) isNew(s query.Counted, all *query.Shapes) bool {
	const odds = 1e-4
	return c.counts[s.ID] == 0 && math.Pow(share(all.Trees, all.Trees+c.trees), float64(s.Trees)) < odds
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
		return math.Abs(share(all.Shapes[i].Trees, all.Trees) - share(c.counts[all.Shapes[i].ID], c.trees))
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(moved(b), moved(a)) })
	chosen = slices.Concat(chosen, first(fresh, maxShapes), first(order, maxShapes))
	slices.Sort(chosen)
	return slices.Compact(chosen)
}

// spots returns the operations with the most critical time. Each service's own
// total comes first, as a spot without an operation.
func spots(now, before *query.Shapes) []*spot {
	operations, services := map[[2]string]*spot{}, map[[2]string]*spot{}
	at := func(m map[[2]string]*spot, service, operation string) *spot {
		key := [2]string{service, operation}
		if m[key] == nil {
			m[key] = &spot{Service: service, Operation: operation}
		}
		return m[key]
	}
	var walk func(p *query.Path, add func(*spot, float64))
	walk = func(p *query.Path, add func(*spot, float64)) {
		for _, c := range p.Children {
			add(at(services, c.Op.Service, ""), c.Critical)
			add(at(operations, c.Op.Service, c.Op.Name), c.Critical)
			walk(c, add)
		}
	}
	walk(now.Paths, func(s *spot, nanos float64) { s.Now += nanos / float64(now.Trees) })
	walk(before.Paths, func(s *spot, nanos float64) { s.Before += nanos / float64(before.Trees) })
	most := func(m map[[2]string]*spot) []*spot {
		return first(slices.SortedFunc(maps.Values(m), func(a, b *spot) int {
			return cmp.Or(cmp.Compare(max(b.Now, b.Before), max(a.Now, a.Before)), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Operation, b.Operation))
		}), maxSpots)
	}
	return append(most(services), most(operations)...)
}
