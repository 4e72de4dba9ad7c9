package model

import (
	"cmp"
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
)

// Ends is the two sides of the calls that a seal or a region's border cut.
type Ends struct{ Callers, Callees []Cut }

// Cut is a span that a join bears on. The join is that of its Key, or for a fragment, of its Claim if that is set.
type Cut struct {
	Key   stitch.Key
	Claim *stitch.Claim
	End
	Facts
	// Group is equal for the cuts of a model that bear on each other. It has their piece's number, above
	// 32 bits of the place of the highest span that any of them reaches. A fragment's own cuts have place 0.
	Group uint64
	// Bucket, of a hist.Histogram, is dealt from the durations of like spans, whoever called them. Only a Top, Twin or Inner has one.
	Bucket uint16
}

// Role is what a Cut's span is to its join. It is stored.
type Role uint8

// The roles. The first two are callers.
const (
	Anchor    Role = iota // the parent
	OpenAbove             // an open call that is answered if a child takes the anchor's call
	Top                   // of the fragment
	Twin                  // the same span under the key of its own id; see stitch.Twin
	Inner                 // a server or consumer under the top, which a span above the cut may make nested
	OpenTop               // the top as an open call, which may be part of its parent's
)

// Facts is what a piece says of a Cut's span, beyond its row.
type Facts struct {
	Role            Role
	Open, Coarsened bool // see Edge
	// Takes says of a fragment that a span under its top took the call, and of an
	// anchor that a child which takes its call also takes that of its own fragment's parent.
	Takes   bool
	Serving call.Serving // of an anchor
	Place   uint32       // of an open call, from its Group's
}

// Callers returns the spans that some anchors of the model's Reserve stand for. Those that name no span are left out.
func (m *Model) Callers(anchors []stitch.End) ([]Cut, error) {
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
			ends.add(rows, &unpacked{Group: *g, first: h.First, windows: g.Windows(nil)}, rows.judge(g.Group))
		}
	}
	return ends.Callers, nil
}

func joinEnds(all []Ends) Ends {
	callers, callees := make([][]Cut, len(all)), make([][]Cut, len(all))
	for i, e := range all {
		callers[i], callees[i] = e.Callers, e.Callees
	}
	return Ends{slices.Concat(callers...), slices.Concat(callees...)}
}

// add finds the ends in a group.
func (e *Ends) add(rows graph, g *unpacked, v Verdicts) {
	f, first := &endFinder{Ends: e, graph: rows, unpacked: g, Verdicts: v}, g.first
	for b := range g.Blocks {
		block := &g.Blocks[b]
		links, base := g.Links.Within(first, first+block.Pieces), first
		var buckets []uint16
		if len(links.Fragments)+len(links.Claims) > 0 && g.Fragment {
			buckets, f.cells = topBuckets(g.Group.Group, block), innerCells(block)
		}
		for _, run := range block.Roots {
			own := links.Within(first, first+run.Count)
			first += run.Count
			for _, a := range own.Anchors {
				f.addAnchor(a, run.Shape)
			}
			if buckets == nil {
				continue
			}
			for _, end := range own.Fragments {
				c := Cut{Key: end.Key, Facts: Facts{Role: Top}, Group: uint64(end.Piece) << 32, Bucket: buckets[end.Piece-base]}
				if end.Node == stitch.Twin {
					c.Role = Twin
				}
				f.addFragment(c, run.Shape)
			}
			for i, c := range own.Claims {
				f.addFragment(Cut{Claim: &own.Claims[i].Claim, Facts: Facts{Role: Top}, Group: uint64(c.Piece) << 32, Bucket: buckets[c.Piece-base]}, run.Shape)
			}
		}
	}
}

// endFinder adds the ends of one group.
type endFinder struct {
	*Ends
	graph    graph
	unpacked *unpacked
	Verdicts
	cells map[int32]*dealing // of the block at hand, by path
	chain []ancestor         // scratch
}

// ancestor is a span on the way from a piece's top to an anchor.
type ancestor struct{ place, shape uint32 }

func (f *endFinder) path(shape uint32) int32 { return f.unpacked.Shapes[shape].Path }

func (f *endFinder) span(shape uint32) *call.Span {
	return f.graph.span(f.unpacked.Paths[f.path(shape)].Row)
}

// as returns c for the top span of a shape.
func (f *endFinder) as(c Cut, role Role, shape uint32) Cut {
	key := f.unpacked.key(int(f.path(shape)))
	c.End, c.Role, c.Coarsened = f.graph.end(key), role, f.graph.coarsened(key)
	return c
}

// addAnchor adds an anchor, and the open calls above it that its child would answer.
func (f *endFinder) addAnchor(a stitch.End, root uint32) {
	if a.Node >= f.unpacked.Shapes[root].Size {
		return
	}
	f.chain = f.chain[:0]
	for place, shape := range f.unpacked.Descend(root, a.Node) {
		f.chain = append(f.chain, ancestor{place, shape})
	}
	reach := len(f.chain) - 1 // the highest span whose call the child would take
	for reach > 0 && !call.Takes(f.span(f.chain[reach-1].shape), f.span(f.chain[reach].shape)) {
		reach--
	}
	own := f.chain[len(f.chain)-1].shape
	anchor := f.as(Cut{Key: a.Key, Facts: f.AsParent(own, f.path(own), f.span(own).Kind)}, Anchor, own)
	anchor.Takes = reach == 0 && f.unpacked.Fragment && !f.span(root).TakesAny()
	above := slices.DeleteFunc(f.chain[reach:len(f.chain)-1], func(s ancestor) bool { return !f.open[s.shape] || f.span(s.shape).Stores() })
	from := a.Node
	if anchor.Takes || anchor.Serving&call.Exposed != 0 {
		from = 0
	} else if len(above) > 0 {
		from = above[0].place
	}
	if anchor.Group = uint64(a.Piece)<<32 | uint64(from); anchor.Open {
		anchor.Place = a.Node - from
	}
	f.Callers = append(f.Callers, anchor)
	for _, s := range above {
		f.Callers = append(f.Callers, f.as(Cut{Key: a.Key, Group: anchor.Group, Facts: Facts{Open: true, Place: s.place - from}}, OpenAbove, s.shape))
	}
}

// addFragment adds a Top or Twin, and the spans that its parent bears on.
func (f *endFinder) addFragment(c Cut, root uint32) {
	top := f.as(c, c.Role, root)
	top.Takes = f.taken[root]
	if f.Callees = append(f.Callees, top); c.Role == Twin {
		return
	}
	if own := f.span(root); f.open[root] && (!own.TakesAny() || own.Stores()) {
		open := f.as(c, OpenTop, root)
		open.Open = true
		f.Callees = append(f.Callees, open)
	}
	for below := []uint32{root}; len(below) > 0; {
		shape := below[len(below)-1]
		below = below[:len(below)-1]
		for _, run := range f.unpacked.Shapes[shape].Children {
			path, kind := f.path(run.Shape), f.span(run.Shape).Kind
			if f.entered[path]&call.Exposed == 0 || kind.Calls() {
				continue
			}
			for range run.Count {
				if below = append(below, run.Shape); kind.Serves() && !f.entered[path].Nests(kind) {
					c.Bucket = f.unpacked.Grid(path).Index(f.cells[path].next())
					f.Callees = append(f.Callees, f.as(c, Inner, run.Shape))
				}
			}
		}
	}
}

// dealing gives out the buckets of a cell's spans, each once.
type dealing struct {
	bins  []group.Bin
	dealt uint32 // of the first
}

func innerCells(b *group.Block) map[int32]*dealing {
	cells := map[int32]*dealing{}
	for i := range b.Cells {
		cells[b.Cells[i].Path] = &dealing{bins: b.Cells[i].Bins}
	}
	return cells
}

func (d *dealing) next() uint16 {
	if d.dealt == d.bins[0].Count && len(d.bins) > 1 {
		d.bins, d.dealt = d.bins[1:], 0
	}
	d.dealt++
	return d.bins[0].Bucket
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
