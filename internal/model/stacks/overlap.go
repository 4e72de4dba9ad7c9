package stacks

import (
	"maps"
	"slices"
	"strings"

	"tracefold/internal/base/reuse"
)

// Namesakes are functions of one name in different files. pprof gives them one total, to which a stack adds once.
// Their folded totals count a stack once for each, so a tree also keeps their overlap: by how much those add up to more.
// It is stored as the folded total of a symbol that is in no stack, and so is merged and coded like any other time.

// overlapMark and a name make the symbol of that name's overlap.
const overlapMark = fileMark + fileMark + "~"

func isOverlap(symbol string) bool { return strings.HasPrefix(symbol, overlapMark) }

// namesakeSets returns the functions of each name that has several.
func (t *tree) namesakeSets() map[string][]uint32 {
	b := newBuilder()
	defer b.release()
	b.byName.Grow(len(t.names))
	b.rank, b.a = reuse.Resize(b.rank, len(t.names)), reuse.Zeroed(b.a, len(t.names))
	names, uses := b.rank, b.a // few names have several functions, and a map of all would take several times as long
	for fn, symbol := range t.names {
		names[fn] = b.name(nameOf(symbol))
		uses[names[fn]]++
	}
	sets := map[string][]uint32{}
	for _, withFile := range [...]bool{true, false} {
		for fn, symbol := range t.names {
			if name := b.names[names[fn]]; uses[names[fn]] > 1 && name != "" && (len(name) < len(symbol)) == withFile && (withFile || sets[name] != nil) {
				sets[name] = append(sets[name], uint32(fn))
			}
		}
	}
	return sets
}

// addOverlaps adds to out, which is w without its nodes that weigh less than minNode, the overlaps in those nodes.
func (w *weighed) addOverlaps(out *tree, minNode uint64) {
	sets := out.namesakeSets()
	if len(sets) == 0 {
		return
	}
	type overlap struct {
		nanos uint64
		above int // how many nodes of the name are on the path
	}
	bySymbol, byFunction := map[string]*overlap{}, make([]*overlap, len(w.names))
	for name := range sets {
		bySymbol[overlapMark+name] = new(overlap)
	}
	for fn, symbol := range w.names {
		if name := nameOf(symbol); sets[name] != nil {
			byFunction[fn] = bySymbol[overlapMark+name]
		}
	}
	var path []node // only those of namesakes
	for i := 1; i < len(w.nodes); i++ {
		n := w.nodes[i]
		for ; len(path) > 0 && path[len(path)-1].depth >= n.depth; path = path[:len(path)-1] {
			byFunction[path[len(path)-1].fn].above--
		}
		if o := byFunction[n.fn]; o != nil {
			if o.above > 0 && w.total[i] < minNode {
				o.nanos = Plus(o.nanos, w.own[i])
			}
			o.above, path = o.above+1, append(path, n)
		}
	}
	maps.DeleteFunc(bySymbol, func(_ string, o *overlap) bool { return o.nanos == 0 })
	out.addSymbols(slices.Sorted(maps.Keys(bySymbol)))
	for fn, symbol := range out.names {
		if o := bySymbol[symbol]; o != nil {
			out.folded[fn].total = Plus(out.folded[fn].total, o.nanos)
		}
	}
}

// addSymbols gives a tree that is being built those of some sorted symbols that it lacks. Names that were sorted stay so.
func (t *tree) addSymbols(symbols []string) {
	for _, symbol := range t.names {
		if at, ok := slices.BinarySearch(symbols, symbol); ok {
			symbols = slices.Delete(symbols, at, at+1)
		}
	}
	names, moved, _ := mergeNames(t.names, symbols)
	folded := make([]times, len(names))
	for fn, f := range t.folded {
		folded[moved[fn]] = f
	}
	for i := 1; i < len(t.nodes); i++ {
		t.nodes[i].fn = moved[t.nodes[i].fn]
	}
	t.names, t.folded = names, folded
}

// namesakeSet is what a dealer knows of the functions of one name.
type namesakeSet struct {
	members []uint32
	under   []stretch // the nodes that have any of them on their path
	overlap uint64
	total   uint64 // the folded time that has any of them, and is under no such node
}

func (d *assigner) findNamesakes() {
	sets, overlaps := d.namesakeSets(), map[string]uint64{}
	for fn, f := range d.folded {
		if name, ok := strings.CutPrefix(d.names[fn], overlapMark); ok {
			overlaps[name] = f.total
		}
	}
	d.setOf = make([]*namesakeSet, len(d.folded))
	if len(d.folded) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		s := &namesakeSet{members: sets[name], overlap: overlaps[name]}
		var all []stretch
		for _, fn := range s.members {
			d.setOf[fn], s.total, all = s, Plus(s.total, d.folded[fn].total), append(all, d.under[fn]...)
		}
		s.total -= min(s.total, s.overlap)
		slices.SortFunc(all, func(a, b stretch) int { return int(a.from - b.from) })
		for _, subtree := range all {
			if n := len(s.under); n == 0 || s.under[n-1].to <= subtree.from {
				s.under = append(s.under, subtree)
			}
		}
		d.sets = append(d.sets, s)
	}
}

// assignNamesakeLeaves places the self times of namesakes that cannot go just anywhere, and takes them from left.
// What passes the name's total must go under a node of that name. And at most the overlap may go under only a namesake.
func (d *assigner) assignNamesakeLeaves(left []uint64) {
	for _, s := range d.sets {
		var self uint64
		for _, fn := range s.members {
			self += left[fn]
		}
		below, apart := self-min(self, s.total), self-min(self, s.overlap)
		for _, fn := range s.members {
			n := d.placeAll(&demand{fn: fn, where: s.under}, min(below, left[fn]))
			left[fn], below = left[fn]-n, below-n
		}
		for _, fn := range s.members {
			if n := min(apart, left[fn]); n > 0 && len(s.under) > 0 {
				n = d.placeAll(&demand{fn: fn, where: d.clearOfNamesakes(fn)}, n)
				left[fn], apart = left[fn]-n, apart-n
			}
		}
	}
}

// clearOfNamesakes returns the nodes that have a function on their path, or else none of its namesakes.
func (d *assigner) clearOfNamesakes(fn uint32) []stretch {
	all, from := slices.Clone(d.under[fn]), int32(0)
	for _, s := range d.setOf[fn].under {
		if from < s.from {
			all = append(all, stretch{from, s.from})
		}
		from = s.to
	}
	all = append(all, stretch{from, int32(len(d.nodes))})
	slices.SortFunc(all, func(a, b stretch) int { return int(a.from - b.from) })
	return all
}

// assignNamesakeMiddles gives a set's functions to pieces without the name until that has its total, and the rest to pieces with it.
func (d *assigner) assignNamesakeMiddles(s *namesakeSet, need []uint64) {
	has := func(p *piece) bool { // a set is dealt in one go, so its function is the last in a middle
		return p.leaf >= 0 && d.setOf[p.leaf] == s || len(p.middle) > 0 && d.setOf[p.middle[len(p.middle)-1]] == s || within(s.under, p.node)
	}
	fresh := s.total
	for _, p := range d.pieces {
		if p.leaf >= 0 && d.setOf[p.leaf] == s && !within(s.under, p.node) {
			fresh -= min(fresh, p.nanos)
		}
	}
	for _, fn := range s.members {
		n := d.assignMiddle(fn, min(need[fn], fresh), func(p *piece) bool { return !has(p) })
		fresh -= n
		n += d.assignMiddle(fn, need[fn]-n, has)
		d.assignMiddle(fn, need[fn]-n, anyPiece)
		need[fn] = 0
	}
}
