package model

import (
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model/call"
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
// Without a From.Row, it is consumer spans that no other service called in the piece. Without a To.Row, it
// is open calls: client or producer spans that the piece has no answer to. A join may take either back.
type Edge struct {
	From, To  End
	Count     uint64
	Durations hist.Histogram // of the callee's spans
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

// rowFacts is what each path needs of its row.
type rowFacts struct {
	call.Span
	coarsened bool // see Service.CallsCoarsened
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
			n := s.FirstRow + uint32(j)
			g.rows[n], g.owners[n] = row, s
			g.facts[n] = rowFacts{call.Of(row), s.CallsCoarsened(n)}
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

func (g graph) span(row uint32) *call.Span { return &g.facts[row].Span }

func namesPeer(row *span.Row) bool { return call.Of(row).Target != call.None }

// Verdicts is what package call says of a group's spans.
type Verdicts struct {
	open, taken []bool         // by shape: its top span is an open call; a span under it took its call
	entered     []call.Serving // by path
}

func (g graph) judge(trees *group.Group) Verdicts {
	return Judge(trees, func(path int32) *call.Span { return g.span(trees.Paths[path].Row) })
}

// Judge applies package call to a group, given the span of each path.
func Judge(trees *group.Group, spanOf func(path int32) *call.Span) Verdicts {
	v := Verdicts{make([]bool, len(trees.Shapes)), make([]bool, len(trees.Shapes)), make([]call.Serving, len(trees.Paths))}
	for i, p := range trees.Paths {
		if p.Parent >= 0 {
			parent := spanOf(p.Parent)
			v.entered[i] = v.entered[p.Parent].With(parent.Kind).Enter(parent, spanOf(int32(i)))
		} else if trees.Fragment {
			v.entered[i] = call.Exposed
		}
	}
	for i, s := range trees.Shapes {
		own, above := spanOf(s.Path), trees.Paths[s.Path].Parent
		v.open[i] = own.Kind.Calls() && (above < 0 || !call.PartOf(spanOf(above), own))
		for _, run := range s.Children {
			child := spanOf(trees.Shapes[run.Shape].Path)
			v.taken[i] = v.taken[i] || v.taken[run.Shape] || call.Takes(own, child)
			v.open[i] = v.open[i] && !call.Answers(own, child, v.taken[run.Shape])
		}
	}
	return v
}

// AsParent returns the Facts of a span of a kind that has a child in another piece.
func (v Verdicts) AsParent(shape uint32, path int32, kind span.Kind) Facts {
	return Facts{Open: v.open[shape], Serving: v.entered[path].With(kind)}
}

func (u *unpacked) key(path int) flat.Key {
	return flat.Key{Window: u.windows[path], Row: u.Paths[path].Row, Status: u.Paths[path].Status}
}
