package model

import (
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// End is one side of some calls.
type End struct {
	Row    *span.Row
	Status span.Status
	Window time.Time
}

// Edge is the calls from one row to a row of another service, within one piece of a model. From is their call.Making.Caller.
//
// Without a From.Row, it is orphans, or consumer spans that no other service called in the piece. Without a To.Row, it
// is open calls: those that the piece has no answer to. A join may take either back.
type Edge struct {
	From, To  End
	Failed    bool // on the caller's side, if it has both ends
	Orphan    bool // see call.Serving.Orphans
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

	members []describedService
	numbers []uint32 // by row: the place of its service there
}

type describedService struct {
	*Service
	described *lazy[bool] // see graph.describe
}

// rowFacts is what each path needs of its row.
type rowFacts struct {
	call.Span
	coarsened bool    // see Service.CallsCoarsened
	place     outcome // of the calls that it answers: the first row with its service, namespace and environment
	weight    float64 // by sampling
}

// graph returns that of all rows.
func (m *Model) graph() (graph, error) {
	g, err := m.newGraph()
	if err != nil {
		return graph{}, err
	}
	return g, background.Each(len(g.members), func(_, i int) error { return g.describe(uint32(i)) })
}

// newGraph returns a graph that has decoded no service yet. A late answer needs only a few.
func (m *Model) newGraph() (graph, error) {
	g := graph{Model: m, rows: make([]*span.Row, m.rows), owners: make([]*Service, m.rows), facts: make([]rowFacts, m.rows), numbers: make([]uint32, m.rows)}
	for s, err := range m.services("") {
		if err != nil {
			return graph{}, err
		}
		for n := s.FirstRow; n < s.EndRow; n++ {
			g.owners[n], g.numbers[n] = s, uint32(len(g.members))
		}
		g.members = append(g.members, describedService{s, new(lazy[bool])})
	}
	return g, nil
}

// describe fills in the rows and facts of one of g.members. It is safe for concurrent use.
func (g *graph) describe(service uint32) error {
	s := &g.members[service]
	_, err := s.described.get(func() (bool, error) {
		rows, err := s.Rows()
		places := map[[2]string]outcome{}
		for j, row := range rows {
			n, own := s.FirstRow+uint32(j), call.Of(row)
			where := [...]string{own.Namespace, row.Value(span.DimEnvironment)}
			if places[where] == 0 {
				places[where] = answeredBy + outcome(n)
			}
			g.rows[n], g.facts[n] = row, rowFacts{own, s.CallsCoarsened(n), places[where], span.Weight(row.Value(span.DimSampling))}
		}
		return true, err
	})
	return err
}

func (g graph) end(k flat.Key) End {
	if k == noRow {
		return End{}
	}
	return End{g.rows[k.Row], k.Status, g.Start(k.Window)}
}

func (g graph) coarsened(k flat.Key) bool { return k != noRow && g.facts[k.Row].coarsened }

func (g graph) span(row uint32) *call.Span { return &g.facts[row].Span }

func namesPeer(row *span.Row) bool { return !new(call.Of(row)).NamesNothing() }

// Verdicts is what package call says of a group's spans.
type Verdicts struct {
	trees  *group.Group
	spanOf func(path int32) *call.Span
	open   []bool // by shape: its top span is an open call
	paths  []verdict
}

// verdict is what the spans above a path make of it.
type verdict struct {
	making  call.Making[int32]
	entered call.Serving
	loose   bool // it and all above it may be part of a call above their fragment
	above   call.Above
}

// judge returns the verdicts of a group, in the memory of the last that it put into v.
func (g graph) judge(v *Verdicts, trees *group.Group) Verdicts {
	return v.judge(trees, func(path int32) *call.Span { return g.span(trees.Paths[path].Row) })
}

// Judge applies package call to a group, given the span of each path.
func Judge(trees *group.Group, spanOf func(path int32) *call.Span) Verdicts {
	return new(Verdicts).judge(trees, spanOf)
}

func (v *Verdicts) judge(trees *group.Group, spanOf func(path int32) *call.Span) Verdicts {
	*v = Verdicts{trees, spanOf, reuse.Zeroed(v.open, 2*len(trees.Shapes)), reuse.Resize(v.paths, len(trees.Paths))}
	for i, p := range trees.Paths {
		own, is := spanOf(int32(i)), verdict{loose: trees.Fragment, above: call.Above{Missing: trees.Fragment}}
		if p.Parent >= 0 {
			parent := spanOf(p.Parent)
			is = v.paths[p.Parent]
			is.entered, is.loose = is.entered.With(parent).Enter(parent, own), is.loose && !call.Crosses(parent, own)
			is.above = is.above.Enter(parent, own)
		} else if trees.Fragment {
			is.entered = call.Exposed
		}
		v.paths[i] = verdict{is.making.With(int32(i), own, p.Status == span.StatusError), is.entered, is.loose && own.MayBePart(), is.above}
	}
	answered := v.open[len(trees.Shapes):]
	v.open = v.open[:len(trees.Shapes)]
	for i, s := range trees.Shapes {
		m := &v.paths[s.Path].making
		for j := 0; m.Span != nil && j < len(s.Children) && !answered[i]; j++ {
			shape := s.Children[j].Shape
			child := spanOf(trees.Shapes[shape].Path)
			answered[i] = m.AnsweredBy(child, trees.Paths[trees.Shapes[shape].Path].Status == span.StatusError) || m.Has(child) && answered[shape]
		}
		v.open[i] = v.leads(s.Path) && !answered[i]
	}
	return *v
}

func (v Verdicts) leads(path int32) bool {
	m := &v.paths[path].making
	return m.Span != nil && m.Lead == path
}

// Anchor returns the span at a place of a shape as the parent of another piece. Its Group
// lacks the piece's number. cut returns a Cut with what the row of a path says.
func (v Verdicts) Anchor(root, node uint32, cut func(path int32) Boundary) Boundary {
	var path int32
	var lead, leadShape, under uint32
	for place, shape := range v.trees.Descend(root, node) {
		if path = v.trees.Shapes[shape].Path; v.spanOf(path).Kind.Calls() {
			under = place + 1
		}
		if v.leads(path) {
			lead, leadShape = place, shape
		}
	}
	is, anchor := &v.paths[path], cut(path)
	anchor.Failed, anchor.Serving = is.making.Failed, is.entered.With(v.spanOf(path))
	anchor.Above = is.above.With(v.spanOf(path).Own)
	switch anchor.Loose = is.loose; {
	case is.loose:
		anchor.Under = under
	case anchor.Serving&call.Exposed != 0:
	case is.making.Span != nil:
		anchor.Group = uint64(lead)
	default:
		anchor.Group = uint64(node)
	}
	if is.making.Span == nil {
		return anchor
	}
	c := &anchor
	if anchor.Led = is.making.Lead != path; anchor.Led {
		c = new(cut(is.making.Lead))
		c.Role, c.Group, c.Failed, anchor.Lead = Lead, anchor.Group, c.Status == span.StatusError, c
	}
	if c.Open = v.open[leadShape] && !is.loose; c.Open { // a loose one is withdrawn only as a Below
		c.Place = lead - uint32(c.Group)
	} else if v.open[leadShape] {
		c.OpenBelow = lead + 1
	}
	return anchor
}

func (u *unpacked) key(path int) flat.Key {
	return flat.Key{Window: u.windows[path], Row: u.Paths[path].Row, Status: u.Paths[path].Status}
}
