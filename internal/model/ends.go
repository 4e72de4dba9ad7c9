package model

import (
	"cmp"
	"slices"

	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
)

// Ends is the two sides of the calls that a seal or a region's border cut.
type Ends struct {
	Callers []Caller
	Callees []Callee
}

// Caller is a span whose children may be in other pieces.
type Caller struct {
	Key stitch.Key
	End
	Open, Coarsened bool // see Edge
}

// Callee is the top span of a fragment. It names its parent by Claim if that is set, and else by Key.
type Callee struct {
	Key   stitch.Key
	Claim *stitch.Claim
	End
	// Bucket, of a hist.Histogram, is dealt from the durations of like fragments, whoever called them.
	Bucket uint16
}

// Callers returns the spans that some anchors of the model's Reserve stand for. Those that name no span are left out.
func (m *Model) Callers(anchors []stitch.End) ([]Caller, error) {
	c, err := m.Catalog()
	if err != nil {
		return nil, err
	}
	rows, err := m.graph()
	if err != nil {
		return nil, err
	}
	var ends Ends
	links := (&stitch.Links{Anchors: anchors}).ByPiece()
	for number, h := range c.Groups {
		if own := links.Within(h.First, h.End); len(own.Anchors) > 0 {
			g, err := m.Group(number)
			if err != nil {
				return nil, err
			}
			g.Links = own
			ends.add(rows, &unpacked{Group: *g, first: h.First, windows: g.Windows(nil)}, rows.open(g.Group))
		}
	}
	return ends.Callers, nil
}

func joinEnds(all []Ends) Ends {
	callers, callees := make([][]Caller, len(all)), make([][]Callee, len(all))
	for i, e := range all {
		callers[i], callees[i] = e.Callers, e.Callees
	}
	return Ends{slices.Concat(callers...), slices.Concat(callees...)}
}

// add finds the ends in a group.
func (e *Ends) add(rows graph, g *unpacked, open []bool) {
	first, top := g.first, rows.end(g.key(0))
	for b := range g.Blocks {
		block := &g.Blocks[b]
		links := g.Links.Within(first, first+block.Pieces)
		if len(links.Fragments)+len(links.Claims) > 0 && g.Fragment {
			buckets := topBuckets(g.Group.Group, block)
			for _, f := range links.Fragments {
				e.Callees = append(e.Callees, Callee{f.Key, nil, top, buckets[f.Piece-first]})
			}
			for i, c := range links.Claims {
				e.Callees = append(e.Callees, Callee{0, &links.Claims[i].Claim, top, buckets[c.Piece-first]})
			}
		}
		for _, run := range block.Roots {
			for first += run.Count; len(links.Anchors) > 0 && links.Anchors[0].Piece < first; links.Anchors = links.Anchors[1:] {
				if a := links.Anchors[0]; a.Node < g.Shapes[run.Shape].Size {
					shape := shapeAt(g.Group.Group, run.Shape, a.Node)
					path := g.key(int(g.Shapes[shape].Path))
					e.Callers = append(e.Callers, Caller{a.Key, rows.end(path), open[shape], rows.coarsened(path)})
				}
			}
		}
	}
}

// shapeAt returns the shape of the span at a place in a shape's preorder.
func shapeAt(g *group.Group, shape, node uint32) uint32 {
	for node > 0 {
		node--
		for _, run := range g.Shapes[shape].Children {
			size := g.Shapes[run.Shape].Size
			if node < run.Count*size {
				shape = run.Shape
				node %= size
				break
			}
			node -= run.Count * size
		}
	}
	return shape
}

// topBuckets deals the durations of a block's top spans to its pieces, which rise within each run.
func topBuckets(g *group.Group, b *group.Block) []uint16 {
	type ranked struct {
		piece int
		rank  float64
	}
	order := make([]ranked, 0, b.Pieces)
	for _, run := range b.Roots {
		for i := range run.Count {
			order = append(order, ranked{len(order), (float64(i) + 0.5) / float64(run.Count)})
		}
	}
	slices.SortFunc(order, func(x, y ranked) int { return cmp.Or(cmp.Compare(x.rank, y.rank), x.piece-y.piece) })
	buckets := make([]uint16, len(order))
	for _, bin := range b.Cells[0].Bins {
		n := min(int(bin.Count), len(order))
		for _, r := range order[:n] {
			buckets[r.piece] = g.Grid(0).Index(bin.Bucket)
		}
		order = order[n:]
	}
	return buckets
}
