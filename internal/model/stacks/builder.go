package stacks

import (
	"hash/maphash"
	"slices"
	"unsafe"

	"tracefold/internal/base/reuse"
)

// builder adds up stacks, drafts or series, in time linear in their size, and
// sorts only if asked, at the end. It finds a node by its parent and its name.
type builder struct {
	profiles, samples, nanos, slack uint64

	byName    reuse.Numbers // each plus one, under its hash, or the next that is free
	names     []string
	raw       bool     // the names are as they were sent: not normalized, and perhaps not distinct
	unmerged  bool     // it holds one draft as a Fingerprint needs it: names and nodes may repeat
	isPruned  bool     // a draft is to have all of it, though operations may take it past the limits of a series
	countedAs []uint32 // by name: the name that it has once normalized
	folded    []times  // by name, as far as any has some
	text      []byte   // holds the last names that were copied; never overwritten

	first    []firstUse    // by name. Most names have one vertex, which so needs no look-up
	byLink   reuse.Numbers // the other vertices, but for the root
	vertices []vertex      // a parent comes before its children; the first is the root

	// Scratch space.
	order                []keyed
	rank, a, b, c        []uint32
	plain, packed, spare []byte
	hashes               []uint64
	bare                 []string
}

type link struct{ parent, fn uint32 }

// firstUse is the first vertex that has a name, or 0, and its parent.
type firstUse struct{ vertex, parent uint32 }

type vertex struct {
	link
	self, pruned uint64
}

var (
	nameSeed = maphash.MakeSeed()
	builders reuse.Pool[builder]
)

// maxPooled is the most names and nodes whose memory is kept for reuse.
const maxPooled = 1 << 17

func newBuilder() *builder {
	b := builders.Get()
	b.byName.Reset(0)
	b.dropStacks(0)
	return b
}

// dropStacks empties the builder of all but its names, and makes room for some nodes.
func (b *builder) dropStacks(nodes int) {
	b.profiles, b.samples, b.nanos, b.slack = 0, 0, 0, 0
	b.byLink.Reset(nodes)
	b.first = reuse.Zeroed(b.first, len(b.names))
	b.vertices = append(b.vertices[:0], vertex{})
}

func (b *builder) release() {
	if cap(b.names)+cap(b.vertices)+cap(b.plain)/64 > maxPooled {
		return
	}
	clear(b.names)
	clear(b.bare)
	b.names, b.countedAs, b.folded, b.text, b.raw, b.unmerged = b.names[:0], b.countedAs[:0], b.folded[:0], nil, false, false
	b.isPruned, b.bare = false, b.bare[:0]
	builders.Put(b)
}

// name returns the number of a name, which it keeps if it is new.
func (b *builder) name(name string) uint32 {
	for hash := maphash.String(nameSeed, name); ; hash++ {
		fn := b.byName.Add(hash, uint32(len(b.names))+1) - 1
		if int(fn) == len(b.names) {
			b.names, b.first = append(b.names, name), append(b.first, firstUse{})
		}
		if b.names[fn] == name {
			return fn
		}
	}
}

// copyName is name for text that may change later.
func (b *builder) copyName(name string) uint32 {
	known := len(b.names)
	fn := b.name(name)
	if len(b.names) > known {
		b.names[fn] = b.copyText(name)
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

// addStack adds a stack, given the numbers of its names from the leaf.
func (b *builder) addStack(frames []uint32, samples, nanos uint64) error {
	b.samples += samples
	b.nanos += nanos
	if max(samples, b.samples, nanos, b.nanos) > MaxTime {
		return errTooMuchTime
	}
	if nanos == 0 {
		return nil
	}
	var at uint32
	for i := len(frames) - 1; i >= 0; i-- {
		fn := frames[i]
		if first := b.first[fn]; first.parent == at && first.vertex != 0 {
			at = first.vertex
		} else if next := int(at) + 1; next < len(b.vertices) && b.vertices[next].link == (link{at, fn}) {
			at++ // a stack's new nodes lie in a row, so a deep one is followed without a look-up for each
		} else if at = b.child(at, fn); at == MaxStacks {
			return errTooManyNodes
		}
	}
	b.vertices[at].self += nanos
	return nil
}

// child finds or makes a vertex.
func (b *builder) child(parent, fn uint32) uint32 {
	first := &b.first[fn]
	if first.vertex == 0 {
		*first = firstUse{uint32(len(b.vertices)), parent}
	}
	at := first.vertex
	if first.parent != parent {
		at = b.byLink.Add(uint64(fn)<<32|uint64(parent), uint32(len(b.vertices)))
	}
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
	b.byName.Grow(len(s.names))
	b.rank = reuse.Resize(b.rank, len(s.names))
	for i, name := range s.names {
		b.rank[i] = b.copyName(name)
	}
	b.addFolded(s.folded, b.rank)
	b.byLink.Grow(len(s.nodes))
	b.a = reuse.Zeroed(b.a, len(s.nodes))
	open := b.a // by depth
	for _, n := range s.nodes {
		if n.depth > 0 {
			open[n.depth] = b.child(open[n.depth-1], b.rank[n.fn])
		}
		v := &b.vertices[open[n.depth]]
		v.self += n.self
		v.pruned += n.pruned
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
		b.vertices = append(b.vertices, vertex{link{b.c[i], n.fn}, n.self, n.pruned})
	}
	s.nodes = b.preorder(s.nodes, b.listNames(&s.tree, true))
	return s
}

// renamed returns s with other names, in which those that have become equal are one function.
func (s *Series) renamed(rename func(string) string) *Series {
	out, changed := *s, false
	out.names = make([]string, len(s.names))
	for i, name := range s.names {
		out.names[i] = rename(name)
		changed = changed || out.names[i] != name
	}
	if !changed {
		return s
	}
	b := newBuilder()
	defer b.release()
	b.add(&out)
	return b.unsorted(&Series{Key: s.Key})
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
	nodes[0], place[0] = node{self: vertices[0].self, pruned: vertices[0].pruned}, 0
	for i := 1; i < len(vertices); i++ {
		v := &vertices[i]
		parent := place[v.parent]
		place[i] = parent + size[i]
		nodes[place[i]] = node{b.rank[v.fn], nodes[parent].depth + 1, v.self, v.pruned}
	}
	return nodes
}
