// Package tree finds the trees in a trace's spans, and logs them in a few bytes a span.
//
// A shard only appends to its Log, which touches little memory. The range that
// owns an entry operation reads every shard's log into a Forest, and counts it
// one entry at a time, within the CPU's cache.
package tree

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Linker finds each span's parent and children. Its results are indexes into
// the spans, and are valid until the next Link.
type Linker struct {
	Parent []int32 // -1 for the top of a piece
	Order  []int32 // the pieces one after another, each in preorder with children by start
	// Shadowed has the spans whose id means another span. It is nil if no id is shared.
	Shadowed map[int32]bool

	spans    []span.Skeleton
	slots    []int32 // a hash table of span ids: an index plus one
	shift    int
	shared   bool     // any id is
	families []family // that of span i at i+1, after the tops
	next     []int32  // by span: its next sibling, or -1
	children []int32
	stack    []int32
}

// family is a span's children.
type family struct {
	first     int32 // or -1
	size, end int32 // in Linker.children
}

// FindParents sets each span's parent by its id alone, or -1. It reports whether
// none that has a parent lacks it, and whether all have ids and those differ.
func (l *Linker) FindParents(spans []span.Skeleton, parents []int32) (whole, distinct bool) {
	l.spans = spans
	shared, unnamed := l.index()
	var lacking uint64
	for i := range spans {
		parents[i] = *l.slot(spans[i].Parent) - 1
		lacking |= spans[i].Parent & uint64(int64(parents[i]>>31))
	}
	l.spans, l.shared = nil, shared
	return lacking == 0, !shared && !unnamed
}

// Link links spans with any flaws. LinkShared says what becomes of shared ids. A cycle is cut above its earliest span.
// parents is nil, or what FindParents has set for spans that are distinct.
func (l *Linker) Link(spans []span.Skeleton, parents []int32) {
	l.Parent, l.Shadowed, l.shared = append(l.Parent[:0], parents...), nil, false
	if parents == nil {
		l.Parent = reuse.Resize(l.Parent, len(spans))
		l.FindParents(spans, l.Parent)
	}
	if l.spans = spans; l.shared {
		l.linkShared()
	}
	l.walk()
	if len(l.Order) < len(spans) {
		l.cutCycles()
		l.walk()
	}
	l.spans = nil
}

// Children returns a span's children, by start. The caller may reorder them.
func (l *Linker) Children(i int32) []int32 {
	f := &l.families[i+1]
	return l.children[f.end-f.size : f.end]
}

// index fills the hash table, and reports whether any id is shared, and whether any is missing.
func (l *Linker) index() (shared, unnamed bool) {
	size := bits.Len(uint(8 * len(l.spans)))
	l.slots = reuse.Resize(l.slots, 1<<size)
	l.shift = 64 - size
	clear(l.slots)
	for i := range l.spans {
		if l.spans[i].ID == 0 {
			unnamed = true
			continue
		}
		slot := l.slot(l.spans[i].ID)
		shared = shared || *slot != 0
		if *slot == 0 || l.holdsID(int32(i), *slot-1) {
			*slot = int32(i) + 1
		}
	}
	return shared, unnamed
}

// seed keeps any pattern of ids from colliding.
var seed = rand.Uint64()

func (l *Linker) slot(id uint64) *int32 {
	for at := stitch.Mix(id^seed) >> l.shift; ; at = (at + 1) & uint64(len(l.slots)-1) {
		if slot := &l.slots[at]; *slot == 0 || l.spans[*slot-1].ID == id {
			return slot
		}
	}
}

// holdsID reports whether span i rather than j is the parent that their id means to a span that comes later.
func (l *Linker) holdsID(i, j int32) bool {
	if a, b := l.spans[i].Kind == span.KindServer, l.spans[j].Kind == span.KindServer; a != b {
		return a
	}
	return l.byStart(i, j) < 0
}

func (l *Linker) byStart(i, j int32) int { return byStart(&l.spans[i], &l.spans[j]) }

func (l *Linker) linkShared() {
	LinkShared(l.Parent, l.spans)
	l.Shadowed = map[int32]bool{}
	for i := range l.spans {
		if *l.slot(l.spans[i].ID) != int32(i)+1 {
			l.Shadowed[int32(i)] = true
		}
	}
}

// walk lists the children, and puts in Order every span that is under a top. Its
// loops avoid branches on the shape of the tree, which no CPU could guess.
func (l *Linker) walk() {
	n := len(l.spans)
	l.families, l.next, l.children = reuse.Resize(l.families, n+1), reuse.Resize(l.next, n), reuse.Resize(l.children, n)
	l.Order, l.stack = reuse.Resize(l.Order, n), reuse.Resize(l.stack, n+2)
	families, next, stack := l.families, l.next, l.stack
	for i := range families {
		families[i] = family{first: -1}
	}
	// Siblings mostly come in order of start. Those that do not are sorted when all are known.
	unsorted, found := l.Order, 0
	for i := n - 1; i >= 0; i-- {
		f := &families[l.Parent[i]+1]
		later := int32(bit(l.spans[i].Start >= l.spans[max(f.first, 0)].Start, 1)) &^ (f.first >> 31) &^ f.end
		unsorted[found], f.end, found = l.Parent[i]+1, f.end|later, found+int(later)
		next[i], f.first, f.size = f.first, int32(i), f.size+1
	}
	for _, at := range unsorted[:found] {
		l.relink(&families[at])
	}

	order, listed, depth := l.Order[:0], families[0].size, int(min(families[0].size, 1))
	families[0].end, stack[0] = 0, families[0].first
	for depth > 0 {
		i := stack[depth-1]
		own, parents := &families[i+1], &families[l.Parent[i]+1]
		order, l.children[parents.end], parents.end = append(order, i), i, parents.end+1
		own.end, listed = listed, listed+own.size
		stack[depth-1] = next[i]
		depth += int(next[i] >> 31)
		stack[depth] = own.first
		depth += 1 + int(own.first>>31)
	}
	l.Order = order
}

// relink puts a family in order of start.
func (l *Linker) relink(f *family) {
	siblings := l.children[:0]
	for c := f.first; c >= 0; c = l.next[c] {
		siblings = append(siblings, c)
	}
	l.sort(siblings)
	f.first = -1
	for _, c := range slices.Backward(siblings) {
		l.next[c], f.first = f.first, c
	}
}

// sort puts siblings in order of start. Most are few, and nearly in order.
func (l *Linker) sort(siblings []int32) {
	const few = 16
	if len(siblings) > few {
		slices.SortFunc(siblings, l.byStart)
		return
	}
	spans := l.spans
	for n, c := range siblings {
		for start := spans[c].Start; n > 0; n-- {
			before := siblings[n-1]
			if other := spans[before].Start; other < start || other == start && l.byStart(before, c) <= 0 {
				break
			}
			siblings[n] = before
		}
		siblings[n] = c
	}
}

func (l *Linker) cutCycles() {
	visit := make([]int32, len(l.spans)) // the walk that first came here, plus one
	for from := range int32(len(l.spans)) {
		i := from
		for ; i >= 0 && visit[i] == 0; i = l.Parent[i] {
			visit[i] = from + 1
		}
		if i < 0 || visit[i] != from+1 {
			continue
		}
		earliest := i
		for j := l.Parent[i]; j != i; j = l.Parent[j] {
			if l.byStart(j, earliest) < 0 {
				earliest = j
			}
		}
		l.Parent[earliest] = -1
	}
}
