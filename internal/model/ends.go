package model

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Ends is the two sides of the calls that a seal or a region's border cut.
type Ends struct {
	Callers, Callees []Boundary
	packed           *PackedEnds // if it is set, it takes them batch by batch
}

// spill is called between the ends that come together.
func (e *Ends) spill() {
	if e.packed != nil && len(e.Callers)+len(e.Callees) >= batchEnds {
		e.packed.take(e)
	}
}

// Boundary is a span that a join bears on. The join is that of its Key, or for a fragment, of its Claim if that is set.
type Boundary struct {
	Key   stitch.Key
	Check stitch.Check
	Stamp stitch.Stamp // plus one, of an Anchor, of a Top with a key, or of a Below that is either; or else 0
	Claim *stitch.Claim
	End
	Facts
	// Group is equal for the cuts of a model that bear on each other. It has their piece's number, above
	// 32 bits of the place of the highest span that any of them reaches. A fragment's own cuts have place 0.
	Group uint64
	// Bucket, of a hist.Histogram, is dealt from the durations of like spans, whoever called them. Only a Top, Twin, Root or Inner has one, and a Below or Placed with a Caller.
	Bucket uint16
	Timed  bool // an anchor has its own Bucket, and its Lead has the same
	// OpenBelow, of a Loose anchor or its Lead, is one more than its place if it is an open call.
	OpenBelow uint32
	Lead      *Boundary // of an anchor that is Led
	// Fits is for the parent of a claim that is older than a change to its rows. It has each span that the claim may mean.
	Fits *[]Boundary
	// Caller is the From of the Edge of a Placed, or of a Below in another service.
	// Of a client's Anchor that is not Open, it is any child that serves or is in another service, or the client itself if those are in several.
	Caller *span.Row
}

// Role is what a Boundary's span is to its join. It is stored.
type Role uint8

// The roles. The first two are callers. The next four after Below are for servers that share their clients' ids.
const (
	Anchor   Role = iota // the parent
	Lead                 // of the call that the anchor is part of; see call.Making
	Top                  // of the fragment
	Twin                 // the same span under the key of its own id; see stitch.Twin
	Inner                // a server or consumer under the top, which a span above the cut may make nested
	Below                // a client or producer span that may be part of a call above the cut, or a span that may answer such a call
	Root                 // a server with no parent, under the key of its own id
	Placed               // a server under a span of its piece, likewise
	Seeker               // a top with a key that is only to be asked for: a client's own, or that of a parent on which it has a claim in an old model
	Stray                // a client's child that may be its server's and ends in another window, under the client's key
	Foster               // a client that is the parent while no Anchor is; see proxies.go
	Wrapper              // an open call under which the anchor's is made; it is the same call if it names the service that answers
	Doubtful             // a Foster that the center does not take, as two lost spans are as likely
	Flat                 // a parent that was counted flat. It has no row, and its Place is the low 16 bits of its service's hash
	Unplaced             // the top of a stitch.Unplaced. Its row is any of its service
	Exposed              // a span that has only internal ones above it, up to the top; see call.Above
)

// Facts is what a piece says of a Boundary's span, beyond its row.
type Facts struct {
	Role            Role
	Open, Coarsened bool // see Edge
	Failed          bool // for an anchor, see call.Making
	// Of an anchor: it is part of a call that another span of its piece leads; it may be part of a call above its fragment.
	// A Placed is Led if its parent is in a call.
	Led, Loose bool
	Between    bool         // of a Below: its parent is in its piece, and is no client or producer
	RootPoll   bool         // of an anchor: it is a root of the kind consumer that receives, and its piece has no message
	Serving    call.Serving // of an anchor; or what a Top or Inner has entered in its piece
	Place      uint32       // from its Group's, of an open call and of a Below that may be part of a call
	// Under is one more than the Place of the nearest such Below, or 0. That is above a Below, and at or above a Loose anchor.
	Under uint32
	// Longest is the bucket of the most that a Top can have taken, as its Bucket is dealt.
	Longest uint16
	// Above is what the children of an anchor have above them, as far as its piece shows.
	Above call.Above
}

// Callers returns the cuts that some anchors of the model's SpanIndex stand for. Those that name no span are left out.
func (m *Model) Callers(anchors []stitch.End) ([]Boundary, error) {
	c, err := m.Catalog()
	if err != nil {
		return nil, err
	}
	rows, err := m.newGraph()
	if err != nil {
		return nil, err
	}
	links := (&stitch.Links{Anchors: anchors}).ByPiece()
	var wanted []int
	for _, a := range links.Anchors {
		if len(wanted) > 0 && a.Piece < c.Groups[wanted[len(wanted)-1]].End {
			continue
		}
		if number := c.GroupOf(a.Piece); number >= 0 {
			wanted = append(wanted, number)
		}
	}
	runs := c.Runs(wanted)
	found, readers := make([][]Boundary, 2*len(runs)+1), make([]anchorReader, background.Cores())
	err = background.Each(len(runs), func(worker, i int) error {
		r := &readers[worker]
		r.ends.Callers, r.ends.Callees = r.ends.Callers[:0], r.ends.Callees[:0]
		err := m.storedGroups(runs[i], func(number int, stored []byte) error {
			h := &c.Groups[number]
			return r.read(rows, stored, h.First, links.Within(h.First, h.End))
		})
		found[i], found[len(runs)+1+i] = slices.Clone(r.ends.Callers), slices.Clone(r.ends.Callees)
		return err
	})
	if err != nil {
		return nil, err
	}
	var flat Ends
	flat.addFlat(anchors)
	found[len(runs)] = flat.Callers
	return slices.Concat(found...), nil
}

// anchorReader finds the anchors of one group after another. It reads only as much of each as that takes, and always into the same memory.
type anchorReader struct {
	plain    []byte
	room     group.Room
	group    unpacked
	verdicts Verdicts
	ends     Ends
}

// read adds the ends of a stored group, given the number of its first piece.
func (r *anchorReader) read(rows graph, stored []byte, first uint32, links stitch.Links) (err error) {
	if r.plain, _, err = rows.plainGroup(stored, r.plain); err != nil {
		return err
	}
	in, g := codec.NewReader(r.plain), &r.group
	if g.Group = (Group{Group: r.room.ReadPlain(in, rows.old), Links: links}); in.Err() != nil {
		return in.Err()
	}
	for _, p := range g.Paths {
		if err := rows.describe(rows.numbers[p.Row]); err != nil {
			return err
		}
	}
	g.first, g.windows = first, g.Windows(g.windows)
	r.ends.add(rows, g, rows.judge(&r.verdicts, g.Group.Group))
	return nil
}

// addFlat adds those of some anchors whose spans were counted flat.
func (e *Ends) addFlat(anchors []stitch.End) {
	for _, a := range anchors {
		if e.spill(); a.Piece == stitch.Flat {
			e.Callers = append(e.Callers, Boundary{Key: a.Key, Check: a.Check, Facts: Facts{Role: Flat, Place: a.Node}, Group: flatGroup(a.Key)})
		}
	}
}

// add finds the ends in a group.
func (e *Ends) add(rows graph, g *unpacked, v Verdicts) {
	f, first := &endFinder{Ends: e, graph: rows, unpacked: g, Verdicts: v}, g.first
	for b := range g.Blocks {
		block := &g.Blocks[b]
		links := g.Links.Within(first, first+block.Pieces)
		if len(links.Anchors)+len(links.Fragments)+len(links.Claims) == 0 {
			first += block.Pieces
			continue
		}
		f.block, f.base, f.tops, f.cells, f.exposed = block, first, nil, nil, nil
		if len(links.Fragments)+len(links.Claims) > 0 && g.Fragment {
			f.cells = innerCells(block)
		}
		for _, run := range block.Roots {
			own := links.Within(first, first+run.Count)
			first, f.anchors = first+run.Count, own.Anchors
			for _, a := range own.Anchors {
				e.spill()
				f.addAnchor(a, run.Shape)
			}
			if f.cells == nil {
				continue
			}
			for _, end := range own.Fragments {
				e.spill()
				c := Boundary{Key: end.Key, Check: end.Check, Stamp: end.Stamp + 1, Facts: Facts{Role: Top, Longest: f.longestTop()}, Group: uint64(end.Piece) << 32, Bucket: f.topBucket(end.Piece)}
				if end.Node == stitch.Twin {
					c.Role = Twin
				} else if len(own.Within(end.Piece, end.Piece+1).Claims) > 0 { // the sums go by that, and only regeneration by the key
					f.Callees = append(f.Callees, f.at(Boundary{Key: end.Key, Check: end.Check, Group: c.Group | math.MaxUint32}, Seeker, 0))
					continue
				}
				f.addFragment(c, run.Shape)
			}
			for _, c := range own.Claims {
				c.Step = 0 // only regeneration needs it, so the sums do not store it
				f.addFragment(Boundary{Claim: &c.Claim, Facts: Facts{Role: Top, Longest: f.longestTop()}, Group: uint64(c.Piece) << 32, Bucket: f.topBucket(c.Piece)}, run.Shape)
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

	// Of the block at hand.
	block   *group.Block
	base    uint32             // its first piece
	tops    []uint16           // see topBuckets
	cells   map[int32]*dealing // by path
	exposed map[int32]*dealing // likewise, for addExposed

	anchors []stitch.End // of the run at hand, by piece and node
}

func (f *endFinder) topBucket(piece uint32) uint16 {
	if f.tops == nil {
		f.tops = topBuckets(f.unpacked.Group.Group, f.block)
	}
	return f.tops[piece-f.base]
}

// longestTop returns the bucket of the slowest top span of the block at hand.
func (f *endFinder) longestTop() uint16 {
	bins := f.block.Cells[0].Bins
	return f.unpacked.Grid(0).Index(bins[len(bins)-1].Bucket)
}

func (f *endFinder) path(shape uint32) int32 { return f.unpacked.Shapes[shape].Path }

// at returns c for the spans of a path.
func (f *endFinder) at(c Boundary, role Role, path int32) Boundary {
	key := f.unpacked.key(int(path))
	c.End, c.Role, c.Coarsened, c.Failed = f.graph.end(key), role, f.graph.coarsened(key), key.Status == span.StatusError
	return c
}

// addAnchor adds an anchor, and the lead of its call.
func (f *endFinder) addAnchor(a stitch.End, root uint32) {
	if a.Node >= f.unpacked.Shapes[root].Size {
		return
	}
	c, role := Boundary{Key: a.Key, Check: a.Check, Stamp: a.Stamp + 1}, Anchor
	if a.Check&stitch.Fallbacks != 0 {
		c.Key, role = a.Key.Fallback(), Foster
	}
	c.Bucket, c.Timed = bucketOf(a.Stamp)
	anchor := f.Anchor(root, a.Node, func(path int32) Boundary { return f.at(c, role, path) })
	if role == Foster && anchor.Row.Op.Kind != span.KindClient {
		return
	}
	anchor.Group |= uint64(a.Piece) << 32
	f.addTwins(a, root, &anchor)
	if anchor.Row.Op.Kind == span.KindConsumer {
		f.noteProducer(a, root, &anchor)
		f.noteRootPoll(a, &anchor)
	}
	if f.Callers = append(f.Callers, anchor); anchor.Led {
		anchor.Lead.Group = anchor.Group
		f.Callers = append(f.Callers, *anchor.Lead)
	}
	f.addWrapper(a, root, Boundary{Key: c.Key, Check: c.Check})
}

func bucketOf(stamp stitch.Stamp) (_ uint16, timed bool) {
	if fine, ok := stamp.Bucket(); ok && fine < hist.FineBuckets {
		return hist.Round(hist.FineScale).Index(fine), true
	}
	return 0, false
}

// time gives a Below its own duration and stamp, if the model has those in an anchor. The top of a fragment has its stamp anyway.
func (f *endFinder) time(below *Boundary) {
	piece, node := uint32(below.Group>>32), below.Place
	if node > 0 {
		below.Stamp = 0
	}
	for _, a := range equalRun(f.anchors, func(e stitch.End) int { return cmp.Or(cmp.Compare(e.Piece, piece), cmp.Compare(e.Node, node)) }) {
		if bucket, ok := bucketOf(a.Stamp); ok {
			below.Bucket, below.Timed, below.Stamp = bucket, true, a.Stamp+1
			return
		}
	}
}

// noteProducer gives the anchor of a receive span its Caller, whether that Failed, and a Bucket, if its parent is in its piece and in another service.
func (f *endFinder) noteProducer(a stitch.End, root uint32, anchor *Boundary) {
	path := f.path(f.shapeAt(root, a.Node))
	if parent := f.unpacked.Paths[path].Parent; f.spanOf(path).Target == call.Receives && parent >= 0 && call.Counts(f.spanOf(parent), f.spanOf(path)) {
		m := f.paths[parent].making
		anchor.Caller, anchor.Failed, anchor.Bucket = f.at(Boundary{}, Anchor, m.Caller(parent)).Row, m.Failed, f.tupleOf(a.Piece, path)
	}
}

func (f *endFinder) noteRootPoll(a stitch.End, anchor *Boundary) {
	if top := f.spanOf(0); a.Node == 0 && !f.unpacked.Fragment && anchor.Row.Value(span.DimMessaging) == "receive" && !top.Apart && top.Target != call.Polls {
		anchor.RootPoll, anchor.Bucket = true, f.topBucket(a.Piece)
	}
}

func (f *endFinder) shapeAt(root, node uint32) (shape uint32) {
	for _, next := range f.unpacked.Descend(root, node) {
		shape = next
	}
	return shape
}

// addWrapper adds the open call directly above that of an anchor, if there is one. A loose one is there as a Below.
func (f *endFinder) addWrapper(a stitch.End, root uint32, c Boundary) {
	var shapes, places [2]uint32 // of the last two leads
	for place, shape := range f.unpacked.Descend(root, a.Node) {
		if f.leads(f.path(shape)) {
			shapes, places = [2]uint32{shapes[1], shape}, [2]uint32{places[1], place}
		}
	}
	if places[1] == 0 {
		return
	}
	outer := f.path(shapes[0])
	if above := f.paths[f.unpacked.Paths[f.path(shapes[1])].Parent]; above.making.Span != nil && f.open[shapes[0]] && !above.loose && !f.spanOf(outer).Stores() {
		c.Open, c.Group = true, uint64(a.Piece)<<32|uint64(places[0])
		f.Callers = append(f.Callers, f.at(c, Wrapper, outer))
	}
}

// addFragment adds a Top or Twin, and the spans that its parent bears on.
func (f *endFinder) addFragment(c Boundary, root uint32) {
	top := f.at(c, c.Role, 0)
	top.Serving = call.Exposed
	if f.Callees = append(f.Callees, top); c.Role == Twin {
		return
	}
	f.addExposed(c, root)
	if f.paths[0].loose {
		f.addBelow(c, root)
	}
	for below := []uint32{root}; len(below) > 0; {
		shape := below[len(below)-1]
		below = below[:len(below)-1]
		for _, run := range f.unpacked.Shapes[shape].Children {
			path := f.path(run.Shape)
			kind, entered := f.spanOf(path).Kind, f.paths[path].entered
			if entered&call.Exposed == 0 || kind.Calls() {
				continue
			}
			for range run.Count {
				if below = append(below, run.Shape); kind.Serves() && !entered.Nests(f.spanOf(path)) {
					c.Bucket, c.Serving = f.assign(path), entered
					f.Callees = append(f.Callees, f.at(c, Inner, path))
				}
			}
		}
	}
}

// addBelow adds a fragment's loose client and producer spans, and the children of its loose spans that are not loose themselves.
func (f *endFinder) addBelow(c Boundary, root uint32) {
	type visit struct{ shape, place, under uint32 }
	for todo := []visit{{shape: root}}; len(todo) > 0; {
		v := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		path := f.path(v.shape)
		below := f.at(c, Below, path)
		parent := f.unpacked.Paths[path].Parent
		below.Under, below.Between = v.under, parent >= 0 && !f.spanOf(parent).Kind.Calls()
		if !f.paths[path].loose {
			if call.Counts(f.spanOf(parent), f.spanOf(path)) {
				below.Caller, below.Bucket = f.at(c, Below, f.paths[parent].making.Caller(parent)).Row, f.assign(path)
			}
			f.Callees = append(f.Callees, below)
			continue
		}
		if f.spanOf(path).Kind.Calls() {
			below.Open, below.Place, v.under = f.open[v.shape], v.place, v.place+1
			f.time(&below)
			f.Callees = append(f.Callees, below)
		}
		place := v.place + 1
		for _, run := range f.unpacked.Shapes[v.shape].Children {
			for range run.Count {
				todo, place = append(todo, visit{run.Shape, place, v.under}), place+f.unpacked.Shapes[run.Shape].Size
			}
		}
	}
}

// assign returns a duration of a path in the block at hand.
func (f *endFinder) assign(path int32) uint16 {
	return f.unpacked.Grid(path).Index(f.cells[path].next())
}

// assigning gives out the buckets of a cell's spans, each once.
type dealing struct {
	bins     []group.Bin
	assigned uint32 // of the first
	varied   bool   // it began with several
}

func innerCells(b *group.Block) map[int32]*dealing {
	cells := map[int32]*dealing{}
	for i := range b.Cells {
		cells[b.Cells[i].Path] = &dealing{bins: b.Cells[i].Bins, varied: len(b.Cells[i].Bins) > 1}
	}
	return cells
}

func (d *dealing) next() uint16 {
	if d.assigned == d.bins[0].Count && len(d.bins) > 1 {
		d.bins, d.assigned = d.bins[1:], 0
	}
	d.assigned++
	return d.bins[0].Bucket
}

// topBuckets assigns the durations of a block's top spans to its pieces, which rise within each run.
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
