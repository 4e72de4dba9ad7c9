package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// DefaultShapeModels is how many models a ShapeQuery reads unless it says otherwise.
const DefaultShapeModels = 8

// ShapeQuery asks for the call trees under a service: those whose top span is the
// service's, and has no parent in it. A tree ends at a region's border or a seal.
type ShapeQuery struct {
	Filter
	Operation string // of the top span, if set; it may then have a parent in the service
	Limit     int    // the most shapes; 0 is all
	// Models is the most models to read. Past it they are a sample, with as many of each region, and at least one.
	Models int
	// Bytes, if set, lowers Models so that about so much is read of their groups, as stored.
	Bytes int64
	// Timed, if set, asks for Paths too. It is given the counts, and returns the
	// indexes of the shapes that are to have Paths of their own.
	Timed func(*Shapes) []int
	Dealt int // about how many spans to deal for the critical paths
}

// Shape is a call tree, whatever the order of its children.
type Shape struct {
	ID       uint64 // the same in every answer
	Op       *span.Op
	Status   span.Status
	Spans    uint64
	Children []Child // shapes are shared, so do not change them

	trees    uint64
	weighted float64
}

// Child is a subtree, repeated.
type Child struct {
	*Shape
	Repeats uint32
}

// Counted is a shape, and the trees that have it in the models read.
type Counted struct {
	*Shape
	Trees uint64
	Share float64 // of all trees, each weighted by its top span's sampling rate
	Paths *Path   // if asked for; its Durations are those of the trees that were dealt
}

// Shapes is the answer to a ShapeQuery.
type Shapes struct {
	Shapes   []Counted // the most frequent first
	Trees    uint64    // of all shapes, also those past the limit
	Distinct int
	// Read is how many of the range's Models were read. If it is all, counts are exact.
	Read, Models int
	// Sampled means that some trees stand for several.
	Sampled bool
	// Paths merges the trees of all shapes, weighted. Its critical paths come from Dealt of them.
	Paths *Path
	Dealt int
	Coverage
}

// Shapes counts call trees by shape.
func (e *Engine) Shapes(ctx context.Context, q ShapeQuery) (*Shapes, error) {
	if q.Service == "" {
		return nil, fmt.Errorf("%w: name a service", ErrInvalid)
	}
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Shapes, error) {
		c := &census{ShapeQuery: q, shapes: map[uint64]*Shape{}, paths: &Path{}, lottery: &lottery{budget: float64(cmp.Or(q.Dealt, DefaultDealt))}}
		all, models, err := s.sample(ctx, 0)
		most := cmp.Or(q.Models, DefaultShapeModels)
		if err == nil && q.Bytes > 0 {
			most, err = e.affordable(ctx, s, all, most, q.Bytes)
		}
		read := spreadInEach(all, most)
		if err == nil {
			err = e.each(ctx, s, read, func(m Model) error { return c.addModel(ctx, m) })
		}
		if err != nil {
			return nil, err
		}
		result := &Shapes{Read: len(read), Models: models, Sampled: c.weighted > float64(c.trees), Trees: c.trees, Coverage: s.marks(about{trees: true})}
		if err := s.markCountedTrees(ctx, &result.Coverage); err != nil {
			return nil, err
		}
		for s := range maps.Values(c.shapes) {
			if s.trees > 0 {
				result.Shapes = append(result.Shapes, Counted{Shape: s, Trees: s.trees, Share: s.weighted / c.weighted})
			}
		}
		slices.SortFunc(result.Shapes, func(a, b Counted) int { return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.ID, b.ID)) })
		result.Distinct = len(result.Shapes)
		if q.Limit > 0 {
			result.Shapes = result.Shapes[:min(q.Limit, result.Distinct)]
		}
		if q.Timed == nil {
			return result, nil
		}
		return result, c.time(ctx, result)
	})
}

// spreadInEach picks as many models of each region, since regions differ and two answers may be compared.
func spreadInEach(all []heldBy, most int) (chosen []heldBy) {
	if len(all) <= most {
		return all
	}
	regions := map[string][]heldBy{}
	for _, h := range all {
		regions[h.region] = append(regions[h.region], h)
	}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		chosen = append(chosen, spread(regions[name], max(most/len(regions), 1))...)
	}
	return chosen
}

// affordable lowers a number of models until the service's groups take about so many bytes, going by a typical one.
func (e *Engine) affordable(ctx context.Context, s *selection, models []heldBy, most int, bytes int64) (int, error) {
	each := int64(1)
	err := e.eachService(ctx, s, spread(models, 1), func(m Model) error {
		service, err := m.Service(s.Service)
		if service == nil {
			return err
		}
		catalog, err := m.Catalog()
		if err != nil {
			return err
		}
		for _, g := range catalog.With(service) {
			each += catalog.Groups[g].Bytes()
		}
		return nil
	})
	return min(most, int(bytes/each)), err
}

type census struct {
	ShapeQuery
	shapes  map[uint64]*Shape
	paths   *Path
	lottery *lottery
	scratch hist.Dense

	trees    uint64
	weighted float64
	rounding rounding
}

func (c *census) time(ctx context.Context, result *Shapes) error {
	t := &timer{all: c.paths, byShape: map[uint64]*Path{}}
	for _, i := range c.Timed(result) {
		s := &result.Shapes[i]
		s.Paths = &Path{}
		s.Paths.addShape(s.Shape, s.Trees, 1)
		t.byShape[s.ID] = s.Paths
	}
	err := t.time(ctx, c.lottery)
	result.Paths, result.Dealt = c.paths, t.trees
	return err
}

// What a path is to a census.
type role uint8

const (
	outside role = iota
	below        // under a top
	top
)

func (c *census) addModel(ctx context.Context, m Model) error {
	return m.eachStored(c.Service, func(m Model) error { return c.addService(ctx, m) })
}

func (c *census) addService(ctx context.Context, m Model) error {
	service, err := m.Service(c.Service)
	if service == nil {
		return err
	}
	catalog, err := m.Catalog()
	if err != nil {
		return err
	}
	numbers := catalog.With(service)
	return inOrder(ctx, len(numbers), func(i int) (*found, error) { return c.read(m, service, numbers[i]) },
		func(g *found) error { return c.addGroup(m, g) })
}

// found is a group that has some of the trees asked for.
type found struct {
	*groupPaths
	tickets []ticket
}

// read returns a group, or nil if it has no such tree. It may run beside others.
func (c *census) read(m Model, service *model.Service, number int) (*found, error) {
	read, err := m.Group(number)
	if err != nil {
		return nil, err
	}
	g, windows := &groupPaths{read.Group, make([]role, len(read.Paths)), make([]*span.Op, len(read.Paths)), make([]float64, len(read.Paths))}, read.Windows(nil)
	own := func(path int32) bool {
		return path >= 0 && service.FirstRow <= g.Paths[path].Row && g.Paths[path].Row < service.EndRow
	}
	spans, entered := make([]call.Span, len(g.Paths)), make([]call.Serving, len(g.Paths)) // of its own paths
	for i, p := range g.Paths {
		under := p.Parent >= 0 && g.roles[p.Parent] != outside
		if !under && !own(int32(i)) {
			continue
		}
		row, _, err := m.Row(p.Row)
		if err != nil {
			return nil, err
		}
		g.ops[i] = row.Op
		entry := !own(p.Parent) || c.Operation != "" && !under
		if spans[i] = call.Of(row); own(p.Parent) {
			entered[i] = entered[p.Parent].With(&spans[p.Parent]).Enter(&spans[p.Parent], &spans[i])
		}
		if c.Kind == Served {
			entry = !entered[i].Nests(&spans[i])
		}
		if own(int32(i)) && entry && m.Keep(m.Model.Start(windows[i])) && c.takes(row) {
			g.roles[i], g.weights[i] = top, row.Weight()
		} else if under {
			g.roles[i] = below
		}
	}
	if !slices.Contains(g.roles, top) {
		return nil, nil
	}
	tickets, bytes := g.tickets()
	return &found{g, tickets}, m.Take(bytes)
}

// takes applies the query's filters to a top span's row.
func (c *census) takes(row *span.Row) bool {
	takes, _ := c.takesRow(row)
	return takes && (c.Operation == "" || row.Op.Name == c.Operation)
}

func (c *census) addGroup(m Model, g *found) (err error) {
	if g == nil {
		return nil
	}
	trees := make([]uint64, len(g.Shapes))
	g.Census(func(shape, n uint32, _ bool) { trees[shape] = uint64(n) })
	for i, s := range slices.Backward(g.Shapes) {
		for _, run := range s.Children {
			trees[run.Shape] += trees[i] * uint64(run.Count)
		}
	}
	made := make([]*Shape, len(g.Shapes))
	var children []Child
	for i, s := range g.Shapes {
		if g.roles[s.Path] == outside {
			continue
		}
		children = children[:0]
		for _, run := range s.Children {
			children = append(children, Child{made[run.Shape], run.Count})
		}
		if made[i], err = c.intern(m, g.ops[s.Path], g.Paths[s.Path].Status, children); err != nil {
			return err
		}
		if g.roles[s.Path] == top {
			weighted := g.weights[s.Path] * float64(trees[i])
			made[i].trees, made[i].weighted = made[i].trees+trees[i], made[i].weighted+weighted
			c.trees, c.weighted = c.trees+trees[i], c.weighted+weighted
		}
	}
	if c.Timed == nil {
		return nil
	}
	c.lottery.tickets = append(c.lottery.tickets, g.tickets...)
	return m.Take(c.paths.addCells(g.groupPaths, &c.scratch, &c.rounding))
}

// shapeID names a shape, given the sum of its children's ids.
func shapeID(op *span.Op, status span.Status, children uint64) uint64 {
	mix := func(a, b uint64) uint64 {
		var bytes [8]byte
		binary.LittleEndian.PutUint64(bytes[:], a)
		return xxh3.HashSeed(bytes[:], b)
	}
	return mix(mix(op.Hash, uint64(status))+children, op.Hash)
}

// HasShape reports whether a trace has a subtree of a shape, within one region.
func HasShape(t *regen.Trace, id uint64) bool {
	children := map[uint64]uint64{} // the sum of their ids, by span
	regions := map[uint64]string{}
	for _, s := range t.Spans {
		regions[s.ID] = s.Region
	}
	for _, s := range slices.Backward(t.Spans) {
		own := shapeID(s.Op, s.Status, children[s.ID])
		if own == id {
			return true
		}
		if regions[s.Parent] == s.Region {
			children[s.Parent] += own
		}
	}
	return false
}

// intern returns the one Shape with these parts. Its children keep the order
// of the first model that had it, which is the order they usually start in.
func (c *census) intern(m Model, op *span.Op, status span.Status, children []Child) (*Shape, error) {
	sum, spans := uint64(0), uint64(1)
	for _, child := range children {
		sum += child.ID * uint64(child.Repeats)
		spans += child.Spans * uint64(child.Repeats)
	}
	id := shapeID(op, status, sum)
	if s := c.shapes[id]; s != nil {
		return s, nil
	}
	s := &Shape{ID: id, Op: op, Status: status, Spans: spans}
	for _, child := range children { // children that ended in different windows come apart
		if n := len(s.Children); n > 0 && s.Children[n-1].Shape == child.Shape {
			s.Children[n-1].Repeats += child.Repeats
		} else {
			s.Children = append(s.Children, child)
		}
	}
	c.shapes[id] = s
	const shapeBytes, childBytes = 120, 24
	return s, m.Take(shapeBytes + childBytes*int64(len(children)))
}
