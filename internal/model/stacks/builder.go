package stacks

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"tracefold/internal/base/reuse"
)

// builder adds up stacks, drafts or series, in time linear in their size, and
// sorts only if asked, at the end. It finds a node by a hash of the names on its path.
type builder struct {
	profiles, samples, nanos, slack uint64

	byName    index
	names     []string
	raw       bool     // the names are as they were sent: not normalized, and perhaps not distinct
	countedAs []uint32 // by name: the name that it has once normalized
	folded    []times  // by name, as far as any has some
	text      []byte   // holds the last names that were copied; never overwritten

	byPath   index
	vertices []vertex // a parent comes before its children; the first is the root

	// Scratch space.
	path                 []uint64
	order                []keyed
	links                []link
	rank, a, b, c        []uint32
	plain, packed, spare []byte
}

type link struct{ parent, fn uint32 }

type vertex struct {
	link
	self, cut uint64
}

var (
	nameSeed = maphash.MakeSeed()
	builders reuse.Pool[builder]
)

// maxPooled is the most names and nodes whose memory is kept for reuse.
const maxPooled = 1 << 17

// A path's hash is a polynomial of its names' hashes, whose constant term is the leaf. So it can be summed from
// the leaf, as pprof lists a stack; a location adds all its inlined frames in one step; and a leaf can be taken off.
const (
	rootHash      = 0
	base, inverse = 0x9e3779b97f4a7c15, 0xf1de83e19937733d // their product is 1
)

func extend(path, name uint64) uint64 { return path*base + name }

// stretch is some consecutive frames.
type stretch struct {
	hash   uint64
	shift  uint64 // base to the power of frames
	frames int
}

var noFrames = stretch{shift: 1}

func (s stretch) calledBy(o stretch) stretch {
	return stretch{s.hash + s.shift*o.hash, s.shift * o.shift, s.frames + o.frames}
}

// stretchOf takes numbers of names, from the leaf.
func (b *builder) stretchOf(frames []uint32) stretch {
	s := noFrames
	for _, fn := range frames {
		s = s.calledBy(stretch{b.byName.hashes[fn], base, 1})
	}
	return s
}

func newBuilder() *builder {
	b := builders.Get()
	b.dropStacks(0)
	return b
}

// dropStacks empties the builder of all but its names, and makes room for some nodes.
func (b *builder) dropStacks(nodes int) {
	b.profiles, b.samples, b.nanos, b.slack = 0, 0, 0, 0
	b.byPath.reset()
	b.byPath.reserve(1 + nodes)
	b.byPath.add(rootHash)
	b.vertices = append(b.vertices[:0], vertex{})
}

func (b *builder) release() {
	if cap(b.names)+cap(b.vertices)+cap(b.plain)/64 > maxPooled {
		return
	}
	b.byName.reset()
	clear(b.names)
	b.names, b.countedAs, b.folded, b.text, b.raw = b.names[:0], b.countedAs[:0], b.folded[:0], nil, false
	builders.Put(b)
}

// name returns the number of a name, which it keeps if it is new. There must be room in byName.
func (b *builder) name(name string) uint32 {
	fn := b.byName.add(maphash.String(nameSeed, name))
	if int(fn) == len(b.names) {
		b.names = append(b.names, name)
	}
	return fn
}

// copyText returns a copy of text that may change later.
func (b *builder) copyText(name string) string {
	if len(name) > cap(b.text)-len(b.text) {
		b.text = make([]byte, 0, max(len(name), min(2*cap(b.text), 32<<10), 4<<10))
	}
	b.text = append(b.text, name...)
	return unsafe.String(unsafe.SliceData(b.text[len(b.text)-len(name):]), len(name))
}

// places holds the frames of some locations, which have several if calls are inlined.
type places struct {
	lines []uint32 // numbers of names, innermost first
	ends  []uint32 // where each location's lines end, after a 0
}

// addStack adds a stack of places, from the leaf, given its hash. It reads them only as far as they are new.
func (b *builder) addStack(hash uint64, stack []uint32, all *places, samples, nanos uint64) error {
	b.samples += samples
	b.nanos += nanos
	if max(samples, b.samples, nanos, b.nanos) > MaxTime {
		return errTooMuchTime
	}
	if nanos == 0 {
		return nil
	}
	known, names, fresh := *b.byPath.slot(hash), b.byName.hashes, b.a[:0]
	for i := 0; known == 0; i++ {
		for line, end := all.ends[stack[i]], all.ends[stack[i]+1]; line < end && known == 0; line++ {
			fn := all.lines[line]
			fresh, hash = append(fresh, fn), (hash-names[fn])*inverse
			known = *b.byPath.slot(hash)
		}
	}
	if b.a = fresh; len(b.vertices)+len(fresh) > MaxStacks {
		return errTooManyNodes
	}
	b.byPath.reserve(len(fresh))
	at := known - 1
	for _, fn := range slices.Backward(fresh) {
		hash = extend(hash, names[fn])
		at = b.child(at, fn, hash)
	}
	b.vertices[at].self += nanos
	return nil
}

// child finds or makes the vertex of a path. There must be room in byPath.
func (b *builder) child(parent, fn uint32, path uint64) uint32 {
	at := b.byPath.add(path)
	if int(at) == len(b.vertices) {
		b.vertices = append(b.vertices, vertex{link: link{parent, fn}})
	}
	return at
}

// add adds a series, and keeps nothing of its memory.
func (b *builder) add(s *Series) {
	b.profiles += s.Profiles
	b.samples += s.Samples
	b.nanos += s.Nanos
	b.slack = Plus(b.slack, s.slack)
	b.byName.reserve(len(s.names))
	b.rank = reuse.Resize(b.rank, len(s.names))
	for i, name := range s.names {
		known := len(b.names)
		if b.rank[i] = b.name(name); len(b.names) > known {
			b.names[known] = b.copyText(name)
		}
	}
	b.addFolded(s.folded, b.rank)
	b.byPath.reserve(len(s.nodes))
	b.path, b.a = reuse.Resize(b.path, len(s.nodes)), reuse.Resize(b.a, len(s.nodes))
	path, open, rank, names := b.path, b.a, b.rank, b.byName.hashes // path and open are by depth
	path[0], open[0] = rootHash, 0
	for _, n := range s.nodes {
		if n.depth > 0 {
			fn := rank[n.fn]
			path[n.depth] = extend(path[n.depth-1], names[fn])
			open[n.depth] = b.child(open[n.depth-1], fn, path[n.depth])
		}
		v := &b.vertices[open[n.depth]]
		v.self += n.self
		v.cut += n.cut
	}
}

func (b *builder) addFolded(folded []times, numbers []uint32) {
	if len(folded) > 0 {
		b.folded = reuse.Extend(b.folded, len(b.names))
	}
	for i, f := range folded {
		sum := &b.folded[numbers[i]]
		sum.self += f.self
		sum.total += f.total
	}
}

// series writes the sum into s, reusing its memory. The order in which things were added does not show.
func (b *builder) series(s *Series) *Series { return b.layOut(s, true) }

// unsorted is series with the names in any order, which is enough for pruning and adding.
func (b *builder) unsorted(s *Series) *Series { return b.layOut(s, false) }

// sorted puts an unsorted series in order, in its own memory.
func (s *Series) sorted() *Series {
	b := newBuilder()
	defer b.release()
	b.names, b.folded, b.vertices = append(b.names, s.names...), append(b.folded, s.folded...), b.vertices[:0]
	b.c = s.parents(b.c)
	for i, n := range s.nodes {
		b.vertices = append(b.vertices, vertex{link{b.c[i], n.fn}, n.self, n.cut})
	}
	s.nodes = b.preorder(s.nodes, b.listNames(&s.tree, true))
	return s
}

func (b *builder) layOut(s *Series, sorted bool) *Series {
	s.Profiles, s.Samples, s.Nanos, s.slack = b.profiles, b.samples, b.nanos, b.slack
	s.nodes = b.preorder(s.nodes, b.listNames(&s.tree, sorted))
	return s
}

// listNames gives t the names that are used, and sets b.rank. For each of the
// builder's names it returns how many vertices have one that comes before it.
func (b *builder) listNames(t *tree, sorted bool) (before []uint32) {
	b.a, b.rank = reuse.Resize(b.a, len(b.names)), reuse.Resize(b.rank, len(b.names))
	uses, anyFolded := b.a, false
	clear(uses)
	for _, v := range b.vertices[1:] {
		uses[v.fn]++
	}
	b.order = reuse.Resize(b.order, len(uses)+1)
	n := uint32(0)
	for fn, count := range uses {
		if fn < len(b.folded) && b.folded[fn] != (times{}) {
			count, anyFolded = 1, true
		}
		b.order[n].item = uint32(fn)
		n += nonzero(uint64(count))
	}
	if b.order = b.order[:n]; anyFolded {
		b.folded = reuse.Extend(b.folded, len(b.names))
	}
	if sorted {
		sortByName(b.order, b.names, 0)
	}
	t.names, t.folded = reuse.Resize(t.names, len(b.order)), t.folded[:0]
	var sum uint32
	for i, k := range b.order {
		t.names[i], b.rank[k.item] = b.names[k.item], uint32(i)
		uses[k.item], sum = sum, sum+uses[k.item]
		if anyFolded {
			t.folded = append(t.folded, b.folded[k.item])
		}
	}
	return uses
}

// preorder lays the vertices out as a tree's nodes, by counting instead of comparing.
func (b *builder) preorder(nodes []node, before []uint32) []node {
	vertices := b.vertices
	b.b, b.c = reuse.Resize(b.b, len(vertices)), reuse.Resize(b.c, 2*len(vertices))
	byName, place, size := b.b[:len(vertices)-1], b.c[:len(vertices)], b.c[len(vertices):]
	clear(size) // of each subtree, less its top
	for i := len(vertices) - 1; i > 0; i-- {
		v := &vertices[i]
		size[v.parent] += size[i] + 1
		byName[before[v.fn]] = uint32(i)
		before[v.fn]++
	}
	// Each vertex takes the end of what is left of its parent's subtree.
	copy(place, size)
	for _, i := range slices.Backward(byName) {
		left := &place[vertices[i].parent]
		*left -= size[i] + 1
		size[i] = *left + 1 // now its distance from its parent
	}
	nodes = reuse.Resize(nodes, len(vertices))
	nodes[0], place[0] = node{self: vertices[0].self, cut: vertices[0].cut}, 0
	for i := 1; i < len(vertices); i++ {
		v := &vertices[i]
		parent := place[v.parent]
		place[i] = parent + size[i]
		nodes[place[i]] = node{b.rank[v.fn], nodes[parent].depth + 1, v.self, v.cut}
	}
	return nodes
}
