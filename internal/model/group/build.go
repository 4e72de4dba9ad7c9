package group

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

// Builder makes groups, and reuses its memory from one to the next. The zero value is ready.
type Builder struct {
	// LeftOut says that the last group lacks some times or extras; see Options.NoExtras.
	LeftOut bool

	forest  *tree.Forest
	members []member
	paths   []uint32 // of all members' spans
	places  []uint32 // likewise: where each comes in the preorder of its member's shape
	left    int64    // of Options.MaxBytes. The work stops once it is negative

	drafts     []draft
	standings  []standing    // by draft
	outsides   []outside     // the first is empty
	draftOf    reuse.Numbers // but for the top
	families   []family
	fairUpTo   []uint32 // by path; see standing
	junctionOf reuse.Numbers
	junctions  []junctionCounts
	shapeOf    reuse.Numbers // each plus one

	// The arenas of the group.
	cells     []Cell
	bins      []Bin
	octaves   []Octave
	runs      []Run
	ends      []uint32
	fractions []uint16
	waits     []tree.Wait
	shapeList []Shape

	set             set // empty between uses, like buckets
	buckets         [hist.FineBuckets/64 + 1]uint64
	byOctave        [octaves]octaveSums
	tally           [hist.FineBuckets]uint32
	lastChild       []uint32
	family          []child
	votes           []int
	siblings        []sibling // of all families
	positions       []float32
	numbers         []uint32
	pathList        []Path
	usualStarts     []UsualStart
	stages          []uint32
	hashes          []uint64
	shapes          []uint32
	children        []uint64
	slots           []slot
	touched         []int32
	parallel        []uint32
	spans           []uint32 // each as bucket, place, hidden share and gap
	tops            []uint16
	keys, spareKeys []uint64
	sorted          []member
	sums            []uint64
	rounder         rounder
	boundaries      tree.Boundaries
	reorderer       stitch.Reorderer
	changes         []shared.Change // of all members
	blockEnds       []int           // in changes
}

// About the memory that each of these takes until its group is encoded.
const pathCost, shapeCost, cellCost = 500, 80, 120

// member is a piece of the group that is being built.
type member struct {
	*tree.Piece
	key         uint64 // pieces with one key may share a block
	first, size uint32 // of its spans, in Builder.paths
	shape, step uint32
	top         uint16 // its top span's bucket
	timed       bool
}

func (b *Builder) pathsOf(m *member) []uint32  { return b.paths[m.first:][:m.size] }
func (b *Builder) placesOf(m *member) []uint32 { return b.places[m.first:][:m.size] }

// ahead is how many members before their turn their spans are prefetched. Their pieces are, twice as early.
const ahead = 4

// prefetch is called for each of some members in turn.
func (b *Builder) prefetch(members []member, next int) {
	if next+ahead < len(members) {
		m := &members[next+ahead]
		m.PrefetchNodes()
		prefetch.At(b.paths, int(m.first))
		prefetch.Of(members[min(next+2*ahead, len(members)-1)].Piece)
	}
}

// Options say how finely a group is kept.
type Options struct {
	Bands  bool   // split the trees by duration, and keep when each ended
	Shared bool   // keep their shared values
	Slow   uint16 // from this fine bucket on, split them finely
	Timed  bool   // the pieces whose Rank is Cutoff or more keep their times, if they have them
	Cutoff uint16
	// NoExtras leaves out what gives least for its bytes: the times of large trees.
	NoExtras bool
	Scale    func(row uint32) uint8 // of a row's buckets
	// Links takes the split edges of traces up to MaxTag, with pieces numbered from FirstPiece.
	// Keys takes those of every piece, in order.
	Links      *stitch.Links
	Keys       func(piece uint32, k stitch.Packed)
	MaxTag     stitch.Tag
	FirstPiece uint32
	MaxBytes   int64 // of memory for paths, shapes and cells, unless 0
}

// Build counts pieces that agree in window, in being fragments, and in their top
// span's Call. The group is valid until the next Build. It is nil, and has added no links, if it would pass o.MaxBytes.
func (b *Builder) Build(forest *tree.Forest, pieces []*tree.Piece, o Options) *Group {
	b.LeftOut = false
	spans, changeBytes := uint32(0), 0
	b.forest, b.members = forest, slices.Grow(b.members[:0], len(pieces))
	for _, p := range pieces {
		timed := p.HasExact() && p.Rank >= o.Cutoff && len(p.Nodes) <= MaxTimed
		if timed && (!o.Timed || o.NoExtras && len(p.Nodes) > LargeTree) {
			timed, b.LeftOut = false, true
		}
		b.members = append(b.members, member{Piece: p, first: spans, size: uint32(len(p.Nodes)), step: p.Step, timed: timed})
		spans, changeBytes = spans+uint32(len(p.Nodes)), changeBytes+p.ChangeBytes()
	}
	b.paths, b.places = reuse.Resize(b.paths, int(spans)), reuse.Resize(b.places, int(spans))
	g := &Group{Outline: &Outline{Window: pieces[0].Window, Fragment: pieces[0].Fragment, Pieces: uint32(len(pieces))}}
	b.cells = b.cells[:0]
	b.bins = b.bins[:0]
	b.octaves = b.octaves[:0]
	b.runs, b.waits = b.runs[:0], b.waits[:0]
	b.ends, b.fractions, b.rounder.times = b.ends[:0], b.fractions[:0], b.rounder.times[:0]
	g.Shapes = b.shapeList[:0]
	defer func() {
		b.shapeList, b.forest = g.Shapes, nil
		clear(b.members)
	}()
	b.left = cmp.Or(o.MaxBytes, math.MaxInt64)
	if b.findPaths(); b.left < 0 {
		return nil
	}
	b.findOrder()
	b.numberPaths(g, o.Scale)
	b.findJunctions(g)
	b.findShapes(g)
	if b.makeBlocks(g, o); b.left < 0 {
		return nil
	}
	// A change takes two bytes at least, as most of those at a top do, and others take over three.
	b.changes = slices.Grow(b.changes[:0], min(changeBytes/2, changeBytes/3+2*len(pieces))*boolInt(o.Shared))
	b.finishMembers(g, &o)
	return g
}

// Hash returns a hash of a piece's shape.
func (b *Builder) Hash(p *tree.Piece) uint64 {
	b.shapes = b.shapes[:0]
	for i := range p.Nodes {
		b.shapes = append(b.shapes, p.Nodes[i].Call())
	}
	return b.hash(p.Nodes, b.shapes)
}

// hash gives each subtree of a piece a hash of its paths, and returns that of the top.
func (b *Builder) hash(nodes []tree.Node, paths []uint32) uint64 {
	b.hashes, b.sums = reuse.Resize(b.hashes, len(nodes)), reuse.Resize(b.sums, len(nodes)+1)
	// sums has those of the subtree at each place and of the subtrees that follow it, so the children's are a difference.
	hashes, sums, paths := b.hashes, b.sums, paths[:len(nodes)]
	sums[len(nodes)] = 0
	for i := len(nodes) - 1; i >= 0; i-- {
		after := sums[i+int(nodes[i].Size())]
		x := uint64(paths[i])*0x9e3779b97f4a7c15 + sums[i+1] - after
		high, low := bits.Mul64(x^0xd1342543de82ef95, bits.RotateLeft64(x, 32)^0xaf251af3b0f025b5)
		hashes[i] = high ^ low
		sums[i] = hashes[i] + after
	}
	return hashes[0]
}

func (b *Builder) findShapes(g *Group) {
	b.shapeOf.Reset(len(b.drafts) + min(2*len(b.drafts), len(b.paths)/8))
	for i := 0; i < len(b.members) && b.left >= 0; i++ {
		m := &b.members[i]
		b.prefetch(b.members, i)
		if known := b.shapeOf.Find(b.hash(m.Nodes, b.pathsOf(m))); known > 0 {
			m.shape = known - 1
		} else {
			m.shape = b.intern(g, m)[0]
		}
		b.findPlaces(m)
	}
}

// intern returns the shape of each span of the member that was hashed last.
func (b *Builder) intern(g *Group, m *member) []uint32 {
	b.shapes = reuse.Resize(b.shapes, len(m.Nodes))
	for i := 0; i < min(len(m.Nodes), 256) && len(g.Shapes) > 2048; i++ { // a smaller table is in the cache
		b.shapeOf.Prefetch(b.hashes[len(m.Nodes)-1-i])
	}
	for i := len(m.Nodes) - 1; i >= 0; i-- {
		shape := b.shapeOf.Add(b.hashes[i], uint32(len(g.Shapes))+1) - 1
		if int(shape) == len(g.Shapes) {
			g.Shapes = append(g.Shapes, b.newShape(m, i))
			b.left -= shapeCost
		}
		b.shapes[i] = shape
	}
	return b.shapes
}

func (b *Builder) newShape(m *member, i int) Shape {
	paths := b.pathsOf(m)
	s := Shape{Path: int32(paths[i]), Size: m.Nodes[i].Size()}
	b.children = b.children[:0]
	for c := i + 1; c < i+int(s.Size); c += int(m.Nodes[c].Size()) {
		b.children = append(b.children, uint64(paths[c])<<32|uint64(b.shapes[c]))
	}
	sortFew(b.children)
	s.Children = room(&b.runs, len(b.children))
	for _, c := range b.children {
		s.Children = appendRun(s.Children, uint32(c))
	}
	s.Children = take(&b.runs, len(s.Children))
	return s
}

// sortFew is slices.Sort for lists that are mostly short, or in order.
func sortFew[T cmp.Ordered](list []T) {
	if len(list) > 16 {
		slices.Sort(list)
		return
	}
	for i, v := range list {
		for ; i > 0 && list[i-1] > v; i-- {
			list[i] = list[i-1]
		}
		list[i] = v
	}
}

func appendRun(runs []Run, shape uint32) []Run {
	if n := len(runs); n > 0 && runs[n-1].Shape == shape {
		runs[n-1].Count++
		return runs
	}
	return append(runs, Run{shape, 1})
}
