package model

import (
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// End is one side of some calls.
type End struct {
	Row    *span.Row
	Status span.Status
	Window time.Time
}

// Edge is the calls from one row to a row of another service, within one piece of a model.
//
// Without a From.Row, it is consumer spans that no other service called. Without a To.Row, it
// is open calls: client or producer spans under which the piece has no span that took the call.
type Edge struct {
	From, To  End
	Count     uint64
	Durations hist.Histogram // of the callee's spans, but for those whose shapes were given up
	Error     float64        // the bound on their percentiles
	Coarsened bool           // as Sum.CallsCoarsened of either row
}

// Edges calls fn once for each edge, in no order. fn may keep it.
func (m *Model) Edges(fn func(Edge)) error {
	return m.eachService(nil, func(e Edge) { e.Durations = slices.Clone(e.Durations); fn(e) })
}

// graph judges calls by the rows of a model.
type graph struct {
	*Model
	rows   []*span.Row
	owners []*Service
	facts  []rowFacts
}

// rowFacts is what each path needs of its row, in few enough bytes to stay in a cache.
type rowFacts struct {
	service             uint32 // its FirstRow
	kind                span.Kind
	takesAny, coarsened bool // see takes, and Service.CallsCoarsened
}

func (m *Model) graph() (graph, error) {
	var services []*Service
	for s, err := range m.services("") {
		if err != nil {
			return graph{}, err
		}
		services = append(services, s)
	}
	err := background.Each(len(services), func(_, i int) error { _, err := services[i].Rows(); return err })
	if err != nil {
		return graph{}, err
	}
	g := graph{m, make([]*span.Row, m.rows), make([]*Service, m.rows), make([]rowFacts, m.rows)}
	return g, background.Each(len(services), func(_, i int) error {
		s := services[i]
		for j, row := range s.rows.value {
			n, kind := s.FirstRow+uint32(j), row.Op.Kind
			g.rows[n], g.owners[n] = row, s
			g.facts[n] = rowFacts{s.FirstRow, kind, kind.Serves() || kind.Calls() && namesPeer(row), s.CallsCoarsened(n)}
		}
		return nil
	})
}

func (g graph) end(k flat.Key) End {
	if k == noRow {
		return End{}
	}
	return End{g.rows[k.Row], k.Status, g.Start(k.Window)}
}

func (g graph) coarsened(k flat.Key) bool { return k != noRow && g.facts[k.Row].coarsened }

func (g graph) crosses(parent, child uint32) bool {
	return g.facts[parent].service != g.facts[child].service
}

// takes reports whether a child takes its parent's call: it is in another service, serves it, or names a peer itself.
// The spans of a connection's set-up do not.
func (g graph) takes(parent, child uint32) bool {
	return g.crosses(parent, child) || g.facts[child].takesAny
}

func namesPeer(row *span.Row) bool {
	return slices.ContainsFunc(row.Dimensions, func(p *span.Pair) bool {
		return p.Key == span.DimPeer || p.Key == span.DimDatabase || p.Key == span.DimTopic
	})
}

// nested reports whether a path serves a request that a span of the same kind and service above it already serves.
func (g graph) nested(paths []group.Path, path int) bool {
	own := paths[path].Row
	return g.facts[own].kind.Nested(func(yield func(span.Kind) bool) {
		for p := paths[path].Parent; p >= 0 && !g.crosses(paths[p].Row, own) && yield(g.facts[paths[p].Row].kind); {
			p = paths[p].Parent
		}
	})
}

// open returns whether the top span of each shape is an open call.
func (g graph) open(trees *group.Group) []bool {
	taken, open := make([]bool, len(trees.Shapes)), make([]bool, len(trees.Shapes))
	for i, s := range trees.Shapes {
		p := &trees.Paths[s.Path]
		taken[i] = slices.ContainsFunc(s.Children, func(run group.Run) bool {
			return taken[run.Shape] || g.takes(p.Row, trees.Paths[trees.Shapes[run.Shape].Path].Row)
		})
		if open[i] = !taken[i] && g.facts[p.Row].kind.Calls(); open[i] && p.Parent >= 0 {
			above := trees.Paths[p.Parent].Row // a call that is part of its parent's is not one more
			open[i] = !g.facts[above].kind.Calls() || g.takes(above, p.Row)
		}
	}
	return open
}

func (u *unpacked) key(path int) flat.Key {
	return flat.Key{Window: u.windows[path], Row: u.Paths[path].Row, Status: u.Paths[path].Status}
}
