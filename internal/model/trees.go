package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// chunkBytes is the size at which a chunk ends. The center decodes chunks in parallel; one for each slot would save 0.4%.
const chunkBytes = 160 << 10

// trees is one range's trees, counted and encoded.
type trees struct {
	encoded  Body                 // without the service range, and with only the end of the report
	services map[uint64]*treeCost // bytes are by entry service or payer
}

type treeCost struct {
	bytes  uint64
	gaveUp uint8 // a bit for each of treeLosses
}

var treeLosses = [...]string{GaveUpBands, GaveUpShapes, GaveUpJoins, GaveUpCallerKeys, GaveUpCalleeKeys, GaveUpCallers, GaveUpShared}

const (
	lostBands = 1 << iota
	lostShapes
	lostJoins
	lostCallerKeys
	lostCalleeKeys
	lostCallers
	lostShared
)

// treeMemory is what one range's counter hands to the next.
type treeMemory struct {
	builder   group.Builder
	writer    *entropy.Writer
	coder     *group.Coder
	chunks    []byte // each: its number of groups, their outlines, and a reference to its block
	blocks    []byte
	outlines  []byte // of the chunk at hand
	spanIndex slotKeys
	sorter    entrySorter
}

var treeMemories reuse.Pool[treeMemory]

// reset readies a treeMemory that is new or was used.
func (t *treeMemory) reset() *treeMemory {
	if t.writer == nil {
		t.writer = entropy.NewWriter()
		t.coder = group.NewEncoder(t.writer)
	}
	t.chunks, t.blocks = t.chunks[:0], t.blocks[:0]
	return t
}

// counter makes a range's trees.
type counter struct {
	*Merger
	*trees
	*treeMemory
	scales     []uint8 // by row
	offends    []bool  // by row; see offenders
	cutoff     uint16  // the rank from which trees are timed
	groups     int     // in the chunk at hand
	nChunks    int
	pieces     uint32
	links      stitch.Links
	flat       *flat.Table
	spans      map[int64]uint64 // by window, but for those in flat
	windows    []int64
	boundaries tree.Boundaries

	// Scratch space for keys.
	keys, unpacked stitch.Keys
	packed         stitch.Packed

	unplaced map[stitch.Unplaced]bool

	// Of the entry at hand.
	flattened               uint64 // spans
	detail                  detail
	sharedBytes, extraBytes uint64
}

// countTrees counts the forest with each entry service at its planned level plus
// any extra. If offers is not nil, it adds what each level would cost.
func (m *Merger) countTrees(p *plan, extra map[uint64]treeLevel, offers map[uint64]*offer) *trees {
	t := &trees{services: map[uint64]*treeCost{}}
	c := &counter{Merger: m, trees: t, treeMemory: treeMemories.Get().reset(), scales: make([]uint8, len(m.refs)),
		flat: m.flat.Renamed(func(row uint32) uint32 { return row }), spans: map[int64]uint64{}, unplaced: map[stitch.Unplaced]bool{}, cutoff: m.slowness.cutoff(m.cfg.TimedSpans)}
	if m.cfg.Withhold && m.forest.KeyBytes > 0 {
		c.spanIndex.reset(len(m.forest.Pieces), m.forest.KeyBytes)
	} else {
		c.spanIndex.reset(0, 0)
	}
	c.coder.SetWindow(m.cfg.Window)
	c.coder.SetServices(func(row uint32) uint64 { return m.refs[row].Service })
	c.coder.SetHints(m.forest.Hints())
	for row := range m.refs {
		c.scales[row] = uint8(m.scale(p, m.refs[row].Service))
	}
	if offers != nil {
		c.offends = m.offenders()
	}
	level := func(service uint64) treeLevel {
		if isCountsOnly(m.CountsOnly, service) {
			return treesNone
		}
		return p.of(service).trees() + extra[service]
	}
	entries := c.sorter.sort(m.forest.Pieces)
	slices.SortFunc(entries, func(a, b []*tree.Piece) int { return c.compare(a[0], b[0]) })
	for _, pieces := range entries {
		ref := c.ref(&pieces[0].Nodes[0])
		service := ref.Service
		if chargedService, ok := m.chargedServices[ref.Template]; ok && offers == nil && (level(chargedService) != level(service) || p.of(chargedService).detail != p.of(service).detail) {
			var calling []*tree.Piece
			calling, pieces = c.split(pieces, chargedService)
			c.detail = p.of(chargedService).detail
			c.count(calling, level(chargedService), t.costOf(chargedService))
		}
		c.flattened, c.detail, c.sharedBytes, c.extraBytes = 0, p.of(service).detail, 0, 0
		g, size := c.count(pieces, level(service), t.costOf(service))
		for r := treesBanded; offers != nil && c.flattened > 0 && r < treeLevels; r++ {
			offerOf(offers, service).flattened[r] += c.flattened
		}
		if offers != nil && g != nil {
			if chargedService, ok := c.chargedService(g); ok {
				m.chargedServices[ref.Template], service = chargedService, chargedService
			}
			offerOf(offers, service).sharing += c.sharedBytes
			offerOf(offers, service).extras += c.extraBytes
			estimate(offerOf(offers, service), g, size-c.chargeOffenders(g, size, offers))
		}
	}
	c.endChunk()
	c.keepFlatKeys()
	t.encoded = c.encode()
	for service, cost := range t.services {
		if offers != nil && cost.gaveUp != 0 {
			offerOf(offers, service).losses++
		}
	}
	c.coder.SetServices(nil) // or it would keep the Merger alive
	treeMemories.Put(c.treeMemory)
	return t
}

// entrySorter finds the pieces of each group: those that agree in window, in being fragments, and in their top span's call.
type entrySorter struct {
	windows, entries reuse.Numbers
	entryOf, sizes   []uint32
	pieces           []*tree.Piece
	groups           [][]*tree.Piece
}

// sort returns groups that are valid until its next call.
func (s *entrySorter) sort(pieces []*tree.Piece) [][]*tree.Piece {
	s.windows.Reset(0)
	s.entries.Reset(len(s.sizes))
	s.entryOf, s.pieces, s.sizes, s.groups = reuse.Resize(s.entryOf, len(pieces)), reuse.Resize(s.pieces, len(pieces)), s.sizes[:0], s.groups[:0]
	for i, p := range pieces {
		window := s.windows.Add(uint64(p.Window), uint32(i)+1)
		e := s.entries.Add(uint64(window)<<33|uint64(bit(p.Fragment))<<32|uint64(p.Nodes[0].Call()), uint32(len(s.sizes))+1) - 1
		s.entryOf[i], s.sizes = e, reuse.Extend(s.sizes, int(e)+1)
		s.sizes[e]++
	}
	free := s.pieces
	for _, size := range s.sizes {
		s.groups, free = append(s.groups, free[:0:size]), free[size:]
	}
	for i, e := range s.entryOf {
		s.groups[e] = append(s.groups[e], pieces[i])
	}
	return s.groups
}

func (t *trees) costOf(service uint64) *treeCost {
	if t.services[service] == nil {
		t.services[service] = &treeCost{}
	}
	return t.services[service]
}

// chargedService returns the service that causes most of a group's distinct shapes, if there is one. The bytes of the
// trees that reach it are charged to it, so that it is coarsened and its callers are not.
func (c *counter) chargedService(g *group.Group) (service uint64, ok bool) {
	const many = 8
	shapes := 0
	for i := range g.Shapes {
		shapes += int(bit(g.Shapes[i].Path == 0))
	}
	if shapes < many {
		return 0, false
	}
	made := map[uint64]int{}
	g.Origins(func(row uint32) { made[c.refs[row].Service]++ })
	for service, n := range made {
		if n >= many && 4*n > 3*shapes {
			return service, true
		}
	}
	return 0, false
}

// offenders returns for each row whether the range alone has so many like it that names.Offenders folds them.
func (m *Merger) offenders() []bool {
	rows, ops, offends := make([]int, len(m.refs)), map[uint64]int{}, make([]bool, len(m.refs))
	for row, op := range m.forest.Ops {
		if rows[op]++; rows[op] == 1 {
			ops[m.refs[row].Template]++
		}
	}
	for row, op := range m.forest.Ops {
		offends[row] = rows[op] > names.Many || ops[m.refs[row].Template] > names.Many
	}
	return offends
}

// chargeOffenders moves to offenders the bytes that folding them should save in a group, and returns those.
// That is most of the share of its paths that lie at or under their rows.
func (c *counter) chargeOffenders(g *group.Group, size uint64, offers map[uint64]*offer) (moved uint64) {
	if !slices.ContainsFunc(g.Paths, func(p group.Path) bool { return c.offends[p.Row] }) {
		return 0
	}
	chargedServices, paid := make([]*offer, len(g.Paths)), uint64(0)
	for i, p := range g.Paths {
		if p.Parent >= 0 {
			chargedServices[i] = chargedServices[p.Parent]
		}
		if chargedServices[i] == nil && c.offends[p.Row] {
			chargedServices[i] = offerOf(offers, c.refs[p.Row].Service)
		}
		if chargedServices[i] != nil {
			paid++
			due := size * 7 / 8 * paid / uint64(len(g.Paths))
			chargedServices[i].crowding, moved = chargedServices[i].crowding+due-moved, due
		}
	}
	return moved
}

// split returns the pieces that have a span of a service, and the rest.
func (c *counter) split(pieces []*tree.Piece, service uint64) (with, without []*tree.Piece) {
	for _, p := range pieces {
		if slices.ContainsFunc(p.Nodes, func(n tree.Node) bool { return c.ref(&n).Service == service }) {
			with = append(with, p)
		} else {
			without = append(without, p)
		}
	}
	return with, without
}

func (c *counter) ref(n *tree.Node) *names.Ref { return &c.refs[c.forest.Label(n).Row] }

// compare puts groups that are alike side by side, given a piece of each.
func (c *counter) compare(a, b *tree.Piece) int {
	x, y := c.ref(&a.Nodes[0]), c.ref(&b.Nodes[0])
	return cmp.Or(cmp.Compare(bit(a.Fragment), bit(b.Fragment)), cmp.Compare(x.Service, y.Service), cmp.Compare(x.Op, y.Op),
		cmp.Compare(x.Row, y.Row), cmp.Compare(a.Window, b.Window), cmp.Compare(a.Nodes[0].Call(), b.Nodes[0].Call()))
}

// count encodes one entry's pieces, and returns the group, if any is left, and its bytes without its shared values.
// If that would take too much memory, it goes down the levels until it does not.
func (c *counter) count(pieces []*tree.Piece, level treeLevel, cost *treeCost) (*group.Group, uint64) {
	shared := c.detail < noShared && level == treesBanded
	o := group.Options{Bands: level == treesBanded, Shared: shared, NoExtras: !shared || c.detail == noExtras, Slow: c.slow(),
		Timed: shared, Cutoff: c.cutoff, Scale: func(row uint32) uint8 { return c.scales[row] },
		Links: &c.links, Keys: c.keepPacked, MaxTag: math.MaxUint16, FirstPiece: c.pieces, MaxBytes: c.cfg.mergeBytes()}
	if level >= treesCommon {
		o.MaxTag /= 8
		o.Keys = func(piece uint32, k stitch.Packed) { c.keep(piece, withoutCallers(k.Unpack(&c.keys), o.MaxTag)) }
		for _, p := range pieces {
			cost.gaveUp |= lostJoins * bit(c.loseKeys(p))
		}
	}
	if level >= treesRepeated {
		pieces = c.flattenRare(pieces, level, cost)
	}
	if len(pieces) == 0 {
		return nil, 0
	}
	before := c.writer.Len() + c.links.Bytes()
	g := c.builder.Build(&c.forest, pieces, o)
	if g == nil {
		return c.count(pieces, level.fewerShapes(), cost)
	}
	if !o.Bands && len(pieces) > 1 {
		cost.gaveUp |= lostBands
	}
	if o.Bands && c.builder.LeftOut || !o.Shared && slices.ContainsFunc(pieces, needsShared) {
		cost.gaveUp |= lostShared
	}
	// Times take the place of cells, which would have taken about two fifths of their bytes. The rest counts with the shared values.
	timed := c.coder.Encode(g) * 3 / 5
	// An outline is encoded by Assemble, which takes about this much.
	size := uint64(c.writer.Len() + c.links.Bytes() - before - timed - c.coder.ExtraBytes + 5 + len(g.Paths)*3/4)
	before = c.writer.Len() - c.coder.ExtraBytes
	if !c.coder.EncodeShared() {
		cost.gaveUp |= lostShared
	}
	c.sharedBytes, c.extraBytes = uint64(c.writer.Len()-c.coder.ExtraBytes-before+timed), uint64(c.coder.ExtraBytes)
	c.outlines, c.groups, c.pieces, cost.bytes = g.Append(c.outlines), c.groups+1, c.pieces+g.Pieces, cost.bytes+size
	c.countSpans(g)
	if c.writer.Len() >= chunkBytes {
		c.endChunk()
	}
	return g, size
}

// needsShared reports whether a piece has shared values, and spans that could disagree without them.
func needsShared(p *tree.Piece) bool {
	return p.HasChanges() && (len(p.Nodes) > 1 || p.IsSplit() || p.HasKeys())
}

func (c *counter) countSpans(g *group.Group) {
	c.windows = g.Windows(c.windows)
	var usual uint64
	for _, b := range g.Blocks {
		for i := range b.Cells {
			if window := c.windows[b.Cells[i].Path]; window == g.Window {
				usual += uint64(b.Cells[i].Count)
			} else {
				c.spans[window] += uint64(b.Cells[i].Count)
			}
		}
	}
	c.spans[g.Window] += usual
}

func (c *counter) endChunk() {
	if c.groups > 0 {
		c.chunks = codec.AppendBytes(append(binary.AppendUvarint(c.chunks, uint64(c.groups)), c.outlines...), put(nil, &c.blocks, c.writer.Finish(nil)))
		c.nChunks, c.groups, c.outlines, c.coder = c.nChunks+1, 0, c.outlines[:0], c.coder.Reset()
	}
}

// flattenRare counts flat the pieces whose shapes the level does not keep, and returns the others.
func (c *counter) flattenRare(pieces []*tree.Piece, level treeLevel, cost *treeCost) (kept []*tree.Piece) {
	hashes, counts := make([]uint64, len(pieces)), map[uint64]uint32{}
	for i, p := range pieces {
		hashes[i] = c.builder.Hash(p)
		counts[hashes[i]]++
	}
	var parents []int32
	for i, p := range pieces {
		failed := slices.ContainsFunc(p.Nodes, func(n tree.Node) bool { return n.Status() == span.StatusError })
		if level.keeps(counts[hashes[i]], failed) || p.Keep && level < treesNone {
			kept = append(kept, p)
			continue
		}
		cost.gaveUp, parents = cost.gaveUp|lostShapes, reuse.Resize(parents, len(p.Nodes))
		c.loseKeys(p)
		c.flattenKeys(p)
		c.flatten(p, parents)
	}
	return kept
}

func (c *counter) flatten(p *tree.Piece, parents []int32) {
	table := c.flat
	c.flattened += uint64(len(p.Nodes))
	table.Begin()
	parents[0] = flat.Top(p.Fragment)
	for i := range p.Nodes {
		n, window := &p.Nodes[i], p.Window
		if i > 0 {
			window = table.Cells[parents[i]].Window
		}
		label := c.forest.Label(n)
		cell := table.Add(flat.Key{Window: window + label.Shift, Row: label.Row, Status: n.Status()}, n.Bucket, parents[i])
		if i > 0 {
			table.Sibling(int32(i)-int32(n.Up), parents[i], cell)
		}
		for child := i + 1; child < i+int(n.Size()); child += int(p.Nodes[child].Size()) {
			parents[child] = cell
		}
	}
}

// estimate adds what a group would take at each level, given its bytes at the first.
func estimate(o *offer, g *group.Group, size uint64) {
	var weights [treeLevels]float64
	var kept [treeLevels]uint64 // the spans of one tree of each shape
	g.Census(func(shape, trees uint32, failed bool) {
		spans := g.Shapes[shape].Size
		for level := range treeLevels {
			if level.keeps(trees, failed) {
				weights[level] += float64(spans) * math.Sqrt(float64(trees))
				kept[level] += uint64(spans)
			} else {
				o.flattened[level] += uint64(spans) * uint64(trees)
			}
		}
	})
	for level, spans := range kept {
		o.paths[level] += min(spans, uint64(len(g.Paths)))
	}
	// Cells grow with about the square root of their spans.
	unbanded := float64(size) * (0.3 + 0.7/math.Sqrt(float64(len(g.Blocks))))
	o.trees[treesBanded] += size
	for level := treesWhole; level < treeLevels; level++ {
		o.trees[level] += uint64(unbanded * math.Pow(weights[level]/weights[treesBanded], 0.7))
	}
}

// coarsenTrees counts the forest as planned. While the range takes well over what
// it offered, each coarsened service that is over its own offer goes a level further. None gives up shapes before precision.
func (m *Merger) coarsenTrees(p *plan) *trees {
	extra := map[uint64]treeLevel{}
	for {
		t := m.countTrees(p, extra, nil)
		var offered, taken uint64
		var over []uint64
		for service, cost := range t.services {
			level := p.of(service).trees()
			allowed := offerOf(m.offers, service).trees[level]
			offered += allowed
			taken += cost.bytes
			if step := p.of(service); (ladder[step.step].declared || step.least > treesBanded) && cost.bytes > allowed+allowed/4 {
				over = append(over, service)
			}
		}
		if taken <= offered+offered/4+1024 || len(over) == 0 {
			return t
		}
		for _, service := range over {
			extra[service]++
		}
	}
}

// encode returns a body whose report is what assembler.readTrees reads.
func (c *counter) encode() (body Body) {
	body.Parts[TreesPart] = bytes.Clone(c.blocks)
	b := binary.AppendUvarint(append(binary.AppendUvarint(nil, uint64(c.nChunks)), c.chunks...), uint64(len(c.blocks)))
	b = c.spanIndex.finish(b, &body)
	b = stitch.AppendUnplaced(b, slices.SortedFunc(maps.Keys(c.unplaced), stitch.Unplaced.Compare))
	b = binary.AppendUvarint(c.flat.Append(c.links.Append(b)), uint64(len(c.spans)))
	for window, spans := range c.spans {
		b = binary.AppendUvarint(binary.AppendVarint(b, window), spans)
	}
	b = binary.AppendUvarint(b, uint64(len(c.trees.services)))
	for service, cost := range c.trees.services {
		b = append(binary.LittleEndian.AppendUint64(b, service), cost.gaveUp)
	}
	body.Report = b
	return body
}
