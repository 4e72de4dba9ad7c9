package stacks

import (
	"math/bits"
	"strings"

	"tracefold/internal/base/reuse"
)

// tree is a call tree. All its times are in nanoseconds. A tree is never
// changed once it is built.
type tree struct {
	names []string // of functions; sorted, unless builder.unsorted made the tree
	nodes []node   // in preorder, siblings by fn; nodes[0] is the root and has no function
	// folded is empty, or holds for each name the time that the nodes do not
	// show because a branch was pruned.
	folded []times
	// slack bounds how far any function's time is short, since cold functions
	// were forgotten.
	slack uint64
}

type node struct {
	fn, depth uint32
	self      uint64 // of the stacks that end here
	pruned    uint64 // of the stacks that went on into branches now folded
}

// times is a function's time as the leaf, and anywhere in the stack. A stack
// adds to total once, however often the function recurs in it.
type times struct{ self, total uint64 }

// valid reports whether t is safe to walk, and adds up to nanos.
func (t *tree) valid(nanos uint64) bool {
	if len(t.nodes) == 0 || t.nodes[0].depth != 0 || len(t.folded) > 0 && len(t.folded) != len(t.names) {
		return false
	}
	nanos -= t.nodes[0].self + t.nodes[0].pruned
	for i, n := range t.nodes[1:] {
		if n.depth == 0 || n.depth > t.nodes[i].depth+1 || int(n.fn) >= len(t.names) {
			return false
		}
		nanos -= n.self + n.pruned
	}
	return nanos == 0
}

// unit is the largest number that divides every time, usually the sampling period.
func (t *tree) unit() uint64 {
	var unit divisor
	for _, n := range t.nodes {
		unit = unit.with(n.self).with(n.pruned)
	}
	for _, f := range t.folded {
		unit = unit.with(f.self).with(f.total)
	}
	return max(uint64(unit), 1)
}

// divisor is the greatest common divisor of some numbers, or 0 while all are 0.
type divisor uint64

func (d divisor) with(v uint64) divisor {
	for v != 0 && v != uint64(d) {
		if d == 0 {
			return divisor(v)
		}
		if v %= uint64(d); v != 0 {
			d, v = divisor(v), uint64(d)
		}
	}
	return d
}

// mergeNames returns the union of two sorted lists, and where each entry went.
func mergeNames(a, b []string) (names []string, fromA, fromB []uint32) {
	names = make([]string, 0, len(a)+len(b))
	fromA, fromB = make([]uint32, 0, len(a)), make([]uint32, 0, len(b))
	for len(a) > 0 || len(b) > 0 {
		order := len(b) - len(a) // right if either list is used up
		if len(a) > 0 && len(b) > 0 {
			order = strings.Compare(a[0], b[0])
		}
		var name string
		if order <= 0 {
			name = a[0]
			a = a[1:]
			fromA = append(fromA, uint32(len(names)))
		}
		if order >= 0 {
			name = b[0]
			b = b[1:]
			fromB = append(fromB, uint32(len(names)))
		}
		names = append(names, name)
	}
	return names, fromA, fromB
}

// parents returns the index of each node's parent, in the memory of dst. The root's is 0.
func (t *tree) parents(dst []uint32) []uint32 {
	dst = reuse.Resize(dst, 2*len(t.nodes))
	parents, path := dst[:len(t.nodes)], dst[len(t.nodes):] // path is by depth
	parents[0], path[0] = 0, 0
	for i := 1; i < len(t.nodes); i++ {
		depth := t.nodes[i].depth
		parents[i], path[depth] = path[depth-1], uint32(i)
	}
	return parents
}

// weighed is a tree with what pruning needs to know of each node.
type weighed struct {
	*tree
	parent []uint32
	total  []uint64 // of the node's subtree
	own    []uint64 // total, or 0 if an ancestor has the same function
	// Scratch space.
	a, b, c []uint32
	times   []times
	named   []uint64
}

func (t *tree) weigh() *weighed { return new(weighed).weigh(t) }

// weigh makes w that of t, in the memory that it has.
func (w *weighed) weigh(t *tree) *weighed {
	n := len(t.nodes)
	w.tree, w.parent, w.total, w.own = t, t.parents(w.parent), reuse.Zeroed(w.total, n), reuse.Resize(w.own, n)
	w.a, w.b = reuse.Zeroed(w.a, n), reuse.Zeroed(w.b, len(t.names))
	total, below, covered := w.total, w.a, w.b // covered is by name: the last node under one that has it
	for i := n - 1; i > 0; i-- {
		parent := w.parent[i]
		total[i] += t.nodes[i].self + t.nodes[i].pruned
		total[parent] += total[i]
		below[parent] += below[i] + 1
	}
	total[0] += t.nodes[0].self + t.nodes[0].pruned
	for i := 1; i < n; i++ {
		last := &covered[t.nodes[i].fn]
		w.own[i] = total[i] & -under(uint64(*last), uint64(i))
		*last = max(*last, uint32(i)+below[i])
	}
	return w
}

// under is 1 if a < b and else 0, without a branch.
func under(a, b uint64) uint64 {
	_, borrow := bits.Sub64(a, b, 0)
	return borrow
}

// timesUnder returns each function's time in folded branches and in the nodes
// whose subtree weighs less than limit. The result is valid until the next call.
func (w *weighed) timesUnder(limit uint64) []times {
	w.times = reuse.Zeroed(w.times, len(w.names))
	copy(w.times, w.folded)
	for i := 1; i < len(w.nodes); i++ {
		t, counts := &w.times[w.nodes[i].fn], -under(w.total[i], limit)
		t.self += w.nodes[i].self & counts
		t.total += w.own[i] & counts
	}
	return w.times
}

// prune folds each branch that weighs less than minNode into its parent. Then
// it forgets each function that has no node left and, with its namesakes, less than minFunction.
func (w *weighed) prune(minNode, minFunction uint64) tree {
	w.a, w.b, w.c = reuse.Resize(w.a, len(w.nodes)+1), reuse.Zeroed(w.b, len(w.names)), reuse.Resize(w.c, len(w.names)+1)
	nodes, n := w.a, uint64(1) // those that stay
	nodes[0] = 0
	for i := 1; i < len(w.nodes); i++ {
		nodes[n] = uint32(i)
		n += 1 - under(w.total[i], minNode)
	}
	out, index := tree{nodes: make([]node, n)}, w.b
	path := []uint32{0} // by depth, in out
	for to, from := range nodes[:n] {
		// All that a node had below it is pruned, but for the children that stay.
		v := w.nodes[from]
		v.pruned = w.total[from] - v.self
		if out.nodes[to] = v; to > 0 {
			out.nodes[path[v.depth-1]].pruned -= w.total[from]
			path, index[v.fn] = append(path[:v.depth], uint32(to)), 1
		}
	}
	folded, names := w.timesUnder(minNode), w.c
	var forgotten uint64
	n = 0
	namesakes := w.withNamesakes(folded)
	for fn, f := range folded {
		if namesakes != nil {
			f.total = max(f.total, namesakes[fn])
		}
		forget := under(f.total, max(minFunction, 1)) &^ uint64(index[fn])
		forgotten, names[n], index[fn] = max(forgotten, f.total&-forget), uint32(fn), uint32(n)
		n += 1 - forget
	}
	out.names, out.folded, out.slack = make([]string, n), make([]times, n), Plus(w.slack, forgotten)
	for to, fn := range names[:n] {
		out.names[to], out.folded[to] = w.names[fn], folded[fn]
	}
	for i := 1; i < len(out.nodes); i++ {
		out.nodes[i].fn = index[out.nodes[i].fn]
	}
	w.addOverlaps(&out, minNode)
	return out
}

// prunedTime is the time of the stacks that t does not hold whole.
func (t *tree) prunedTime() (pruned uint64) {
	for _, n := range t.nodes {
		pruned += n.pruned
	}
	return pruned
}
