package stacks

import (
	"cmp"
	"slices"
)

// Pruned is the frame that marks where a branch was folded. The frames below it
// ran somewhere in the service's folded branches. They give each function its
// true self and total time, but who calls whom among them is not known.
const Pruned = "[pruned]"

// piece is a share of one node's cut time, and the functions dealt to it.
type piece struct {
	node   int32
	leaf   int32 // a function, or -1
	nanos  uint64
	middle []uint32
}

// dealer turns a tree's folded times back into stacks.
type dealer struct {
	*tree
	cuts   []int32              // the nodes that have cut time
	free   map[int32]uint64     // of those, the time that has no leaf yet
	under  map[uint32][]stretch // for each function, the nodes that have it on their path
	pieces []piece
}

// stretch is the nodes from one up to another, in preorder.
type stretch struct{ from, to int32 }

// deal returns pieces that use up every node's cut time and, as far as the
// numbers allow, every function's folded times. True numbers always do.
func (t *tree) deal() []piece {
	d := &dealer{tree: t, free: map[int32]uint64{}, under: map[uint32][]stretch{}}
	for i := range int32(len(t.nodes)) {
		if n := t.nodes[i]; n.cut > 0 {
			d.cuts = append(d.cuts, i)
			d.free[i] = n.cut
		}
	}
	if d.cuts == nil {
		return nil
	}
	d.findSubtrees()
	d.dealLeaves(d.dealRecursiveLeaves())
	d.dealMiddles()
	return d.pieces
}

func (d *dealer) findSubtrees() {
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

// dealRecursiveLeaves places the self time that a function has beyond its
// folded total. That time was spent under a node of the same function, and must
// go under one again, or the function's total would grow. It returns the self
// time that is left for each function.
func (d *dealer) dealRecursiveLeaves() []uint64 {
	left := make([]uint64, len(d.folded))
	for fn, f := range d.folded {
		left[fn] = f.self
		for left[fn] > f.total {
			placed := d.place(uint32(fn), left[fn]-f.total, map[uint32]bool{})
			if placed == 0 {
				break
			}
			left[fn] -= placed
		}
	}
	return left
}

// place puts up to nanos of a leaf under its own nodes, moving other leaves
// aside if it must: one augmenting path of a maximum flow. It returns how much.
func (d *dealer) place(fn uint32, nanos uint64, tried map[uint32]bool) uint64 {
	tried[fn] = true
	for _, s := range d.under[fn] {
		first, _ := slices.BinarySearch(d.cuts, s.from)
		for _, node := range d.cuts[first:] {
			if node >= s.to {
				break
			}
			if n := min(nanos, d.free[node]); n > 0 {
				d.free[node] -= n
				d.pieces = append(d.pieces, piece{node: node, leaf: int32(fn), nanos: n})
				return n
			}
		}
	}
	for i, p := range d.pieces {
		if p.nanos == 0 || tried[uint32(p.leaf)] || !within(d.under[fn], p.node) {
			continue
		}
		if n := d.place(uint32(p.leaf), min(nanos, p.nanos), tried); n > 0 {
			d.pieces[i].nanos -= n
			d.pieces = append(d.pieces, piece{node: p.node, leaf: int32(fn), nanos: n})
			return n
		}
	}
	return 0
}

// dealLeaves gives the remaining self times to whatever cut time is free.
func (d *dealer) dealLeaves(left []uint64) {
	fn := 0
	for _, node := range d.cuts {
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

// dealMiddles adds each function to pieces that lack it until it has its total.
// It goes round the pieces, so they end up about equally deep, heaviest first.
func (d *dealer) dealMiddles() {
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
	next := 0
	for _, fn := range order {
		spans := d.under[fn]
		for tries := len(d.pieces); need[fn] > 0 && tries > 0; tries-- {
			next = (next + 1) % len(d.pieces)
			p := d.pieces[next]
			if p.leaf == int32(fn) || within(spans, p.node) {
				continue
			}
			if p.nanos > need[fn] {
				rest := p
				rest.nanos, rest.middle, p.nanos = p.nanos-need[fn], slices.Clone(p.middle), need[fn]
				d.pieces = append(d.pieces, rest)
			}
			p.middle = append(p.middle, fn)
			d.pieces[next], need[fn] = p, need[fn]-p.nanos
		}
	}
}
