package stacks

import (
	"cmp"
	"slices"
)

// Pruned is the frame that marks where a branch was folded. The frames below it
// ran somewhere in the service's folded branches. They give each function its
// true self and total time, but who calls whom among them is not known.
const Pruned = "[pruned]"

// piece is a share of one node's pruned time, and the functions assigned to it.
type piece struct {
	node   int32
	leaf   int32 // a function, or -1
	nanos  uint64
	middle []uint32
	demand *demand // that placed its leaf, if any did
}

// assigner turns a tree's folded times back into stacks.
type assigner struct {
	*tree
	prunedNodes []int32              // the nodes that have pruned time without a leaf
	free        map[int32]uint64     // that time
	under       map[uint32][]stretch // for each function, the nodes that have it on their path
	pieces      []piece
	next        int // the piece that was last offered a middle
	sets        []*namesakeSet
	setOf       []*namesakeSet // by function; nil if it has no namesake
}

// stretch is the nodes from one up to another, in preorder.
type stretch struct{ from, to int32 }

// assign returns pieces that use up every node's pruned time and, as far as the
// numbers allow, every function's folded times. True numbers always do.
func (t *tree) assign() []piece {
	d := &assigner{tree: t, free: map[int32]uint64{}, under: map[uint32][]stretch{}}
	for i := range int32(len(t.nodes)) {
		if n := t.nodes[i]; n.pruned > 0 {
			d.prunedNodes = append(d.prunedNodes, i)
			d.free[i] = n.pruned
		}
	}
	if d.prunedNodes == nil {
		return nil
	}
	d.findSubtrees()
	d.findNamesakes()
	left := d.assignRecursiveLeaves()
	d.assignNamesakeLeaves(left)
	d.assignLeaves(left)
	d.assignMiddles()
	return d.pieces
}

func (d *assigner) findSubtrees() {
	w := d.weigh()
	size := make([]int32, len(d.nodes))
	for i := len(d.nodes) - 1; i > 0; i-- {
		size[i]++
		size[w.parent[i]] += size[i]
	}
	for i, n := range d.nodes {
		if w.own[i] > 0 {
			d.under[n.fn] = append(d.under[n.fn], stretch{int32(i), int32(i) + size[i]})
		}
	}
}

// within reports whether one of the sorted stretches holds a node.
func within(stretches []stretch, node int32) bool {
	at, _ := slices.BinarySearchFunc(stretches, node, func(s stretch, n int32) int { return cmp.Compare(s.to, n+1) })
	return at < len(stretches) && stretches[at].from <= node
}

// assignRecursiveLeaves places the self time that a function has beyond its
// folded total. That time was spent under a node of the same function, and must
// go under one again, or the function's total would grow. It returns the self
// time that is left for each function.
func (d *assigner) assignRecursiveLeaves() []uint64 {
	left := make([]uint64, len(d.folded))
	for fn, f := range d.folded {
		if left[fn] = f.self; f.self > f.total {
			left[fn] -= d.placeAll(&demand{fn: uint32(fn), where: d.under[uint32(fn)]}, f.self-f.total)
		}
	}
	return left
}

// demand is self time of a function that must go to certain nodes.
type demand struct {
	fn    uint32
	where []stretch
}

// placeAll puts as much as it can of nanos where a demand wants them, and returns how much.
func (d *assigner) placeAll(want *demand, nanos uint64) (placed uint64) {
	for n := nanos; n > 0 && placed < nanos; placed += n {
		n = d.place(want, nanos-placed, map[*demand]bool{})
	}
	return placed
}

// place puts up to nanos of a leaf where it is wanted, moving other leaves
// aside if it must: one augmenting path of a maximum flow. It returns how much.
func (d *assigner) place(want *demand, nanos uint64, tried map[*demand]bool) uint64 {
	for _, s := range want.where {
		if at, _ := slices.BinarySearch(d.prunedNodes, s.from); at < len(d.prunedNodes) && d.prunedNodes[at] < s.to {
			node := d.prunedNodes[at]
			n := min(nanos, d.free[node])
			if d.free[node] -= n; d.free[node] == 0 {
				d.prunedNodes = slices.Delete(d.prunedNodes, at, at+1)
			}
			d.pieces = append(d.pieces, piece{node: node, leaf: int32(want.fn), nanos: n, demand: want})
			return n
		}
	}
	tried[want] = true
	for i, p := range d.pieces {
		if p.nanos == 0 || !within(want.where, p.node) || tried[p.demand] {
			continue
		}
		if n := d.place(p.demand, min(nanos, p.nanos), tried); n > 0 {
			d.pieces[i].nanos -= n
			d.pieces = append(d.pieces, piece{node: p.node, leaf: int32(want.fn), nanos: n, demand: want})
			return n
		}
	}
	return 0
}

// assignLeaves gives the remaining self times to whatever pruned time is free.
func (d *assigner) assignLeaves(left []uint64) {
	fn := 0
	for _, node := range d.prunedNodes {
		for free := d.free[node]; free > 0; {
			for fn < len(left) && left[fn] == 0 {
				fn++
			}
			p := piece{node: node, leaf: -1, nanos: free}
			if fn < len(left) {
				p.leaf, p.nanos = int32(fn), min(free, left[fn])
				left[fn] -= p.nanos
			}
			d.pieces = append(d.pieces, p)
			free -= p.nanos
		}
	}
}

// assignMiddles adds each function to pieces that lack it until it has its total.
// It goes round the pieces, so they end up about equally deep, heaviest first.
func (d *assigner) assignMiddles() {
	d.pieces = slices.DeleteFunc(d.pieces, func(p piece) bool { return p.nanos == 0 })
	need, order := make([]uint64, len(d.folded)), make([]uint32, len(d.folded))
	for fn, f := range d.folded {
		need[fn], order[fn] = f.total, uint32(fn)
	}
	for _, p := range d.pieces {
		if p.leaf >= 0 && !within(d.under[uint32(p.leaf)], p.node) {
			need[p.leaf] -= min(need[p.leaf], p.nanos)
		}
	}
	slices.SortStableFunc(order, func(a, b uint32) int { return cmp.Compare(need[b], need[a]) })
	for _, fn := range order {
		switch {
		case need[fn] == 0 || isOverlap(d.names[fn]):
		case d.setOf[fn] != nil:
			d.assignNamesakeMiddles(d.setOf[fn], need)
		default:
			d.assignMiddle(fn, need[fn], anyPiece)
		}
	}
}

func anyPiece(*piece) bool { return true }

// assignMiddle adds a function to up to nanos of the pieces that lack it and suit. It returns how much.
func (d *assigner) assignMiddle(fn uint32, nanos uint64, suits func(*piece) bool) uint64 {
	need, spans := nanos, d.under[fn]
	for tries := len(d.pieces); need > 0 && tries > 0; tries-- {
		d.next = (d.next + 1) % len(d.pieces)
		p := d.pieces[d.next]
		if p.leaf == int32(fn) || len(p.middle) > 0 && p.middle[len(p.middle)-1] == fn || within(spans, p.node) || !suits(&d.pieces[d.next]) {
			continue
		}
		if p.nanos > need {
			rest := p
			rest.nanos, rest.middle, p.nanos = p.nanos-need, slices.Clone(p.middle), need
			d.pieces = append(d.pieces, rest)
		}
		p.middle = append(p.middle, fn)
		d.pieces[d.next], need = p, need-p.nanos
	}
	return nanos - need
}
