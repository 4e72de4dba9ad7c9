package stacks

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
)

var (
	colFlags    = entropy.NewColumn("stacks/flags", 1)
	colNodes    = entropy.NewColumn("stacks/nodes", 1)
	colName     = entropy.NewColumn("stacks/names used", 2)
	colChildren = entropy.NewColumn("stacks/children", 8)
	colCallee   = entropy.NewColumn("stacks/known callee", 12)
	colFunction = entropy.NewColumn("stacks/new callee", 2)
	colSelf     = entropy.NewColumn("stacks/self", 9)
	colPruned   = entropy.NewColumn("stacks/cut", 9)
	colTotal    = entropy.NewColumn("stacks/folded total", 3)
	colOwn      = entropy.NewColumn("stacks/folded self", 32)
)

// callees remembers whom each function has called so far in a tree, since most
// calls repeat an earlier one. The last list is the root's. Each is sorted.
type callees [][]uint32

// from returns those that the next child can be, given the least fn it can have.
func (c callees) from(caller, least uint32) []uint32 {
	if least == 0 {
		return c[caller]
	}
	start, _ := slices.BinarySearch(c[caller], least)
	return c[caller][start:]
}

// newCallees gives every list room for a few, in one allocation.
func newCallees(functions uint32) callees {
	const few = 6
	c, room := make(callees, functions+1), make([]uint32, few*(functions+1))
	for i := range c {
		c[i] = room[few*i : few*i : few*(i+1)]
	}
	return c
}

func (c callees) learn(caller, fn uint32) {
	if at, _ := slices.BinarySearch(c[caller], fn); len(c[caller]) < 1024 {
		c[caller] = slices.Insert(c[caller], at, fn)
	}
}

func calleeContext(known, siblingsLeft int) int { return 2*min(known-1, 5) + min(siblingsLeft, 1) }

// habit is what a function's last node looked like; it predicts the next one.
type habit struct{ children, self, pruned uint8 } // 0 = no node yet, else 1 + the value, capped

func weightContext(last uint8, children int) int { return 3*min(children, 2) + int(last) }

func newHabit(n node, children int) habit {
	return habit{uint8(1 + min(children, 3)), uint8(1 + min(n.self, 1)), uint8(1 + min(n.pruned, 1))}
}

// open is a node whose children are being written or read.
type open struct {
	fn, least uint32 // its function; the least function that its next child can have
	left      int    // children to come
}

func writeTree(w *entropy.Writer, t *tree, unit uint64, names []string) {
	used := t.names
	allNames, anyPruned := len(used) == len(names), t.prunedTime() > 0
	w.Bool(colFlags, allNames)
	w.Bool(colFlags, anyPruned)
	w.Count(colNodes, len(t.nodes))
	for i, last := 0, 1; i < len(names) && !allNames; i++ {
		uses := len(used) > 0 && used[0] == names[i]
		w.Bool(colName.In(last), uses)
		last = 0
		if uses {
			used, last = used[1:], 1
		}
	}
	children := make([]int, len(t.nodes))
	for _, parent := range t.parents(nil)[1:] {
		children[parent]++
	}
	root := uint32(len(t.names))
	known, habits := newCallees(root), make([]habit, root+1)
	var path []open
	for i, n := range t.nodes {
		path = path[:n.depth]
		if i == 0 {
			n.fn = root
		} else {
			writeCallee(w, known, &path[n.depth-1], n.fn)
		}
		h := habits[n.fn]
		w.Count(colChildren.In(int(h.children)), children[i])
		w.Uint(colSelf.In(weightContext(h.self, children[i])), n.self/unit)
		if anyPruned {
			w.Uint(colPruned.In(weightContext(h.pruned, children[i])), n.pruned/unit)
		}
		habits[n.fn] = newHabit(n, children[i])
		path = append(path, open{fn: n.fn, left: children[i]})
	}
	if !anyPruned {
		return
	}
	for fn, f := range reuse.Extend(t.folded, len(t.names)) {
		total, self := f.total/unit, f.self/unit
		w.Uint(colTotal.In(int(habits[fn].self)), total)
		// 1 stands for "all of it", which is usual for a leaf function.
		switch {
		case self == total && self > 0:
			self = 1
		case self > 0 && (self < total || total == 0):
			self += min(total, 1)
		}
		w.Uint(colOwn.In(ownContext(total, habits[fn])), self)
	}
}

func ownContext(total uint64, h habit) int { return 3*min(bits.Len64(total), 9) + int(h.self) }

func writeCallee(w *entropy.Writer, known callees, parent *open, fn uint32) {
	parent.left--
	list := known.from(parent.fn, parent.least)
	at, found := slices.BinarySearch(list, fn)
	switch {
	case found:
		w.Uint(colCallee.In(calleeContext(len(list), parent.left)), uint64(at+1))
	case len(list) > 0:
		w.Uint(colCallee.In(calleeContext(len(list), parent.left)), 0)
	}
	if !found {
		// Names are sorted, so a callee in the caller's package is near it.
		if parent.least == 0 {
			w.Int(colFunction, int64(fn)-int64(parent.fn))
		} else {
			w.Uint(colFunction.In(1), uint64(fn-parent.least))
		}
		known.learn(parent.fn, fn)
	}
	parent.least = fn + 1
}

func readCallee(r *entropy.Reader, known callees, parent *open) (fn uint32) {
	parent.left--
	at := 0
	list := known.from(parent.fn, parent.least)
	if len(list) > 0 {
		at = r.Below(colCallee.In(calleeContext(len(list), parent.left)), len(list)+1)
	}
	switch {
	case at > 0:
		fn = list[at-1]
	case parent.least == 0:
		fn = uint32(int64(parent.fn) + r.Int(colFunction))
	default:
		fn = parent.least + uint32(r.Uint(colFunction.In(1)))
	}
	if fn < parent.least || int(fn) >= len(known)-1 {
		r.Fail("a callee out of range")
		return 0
	}
	if at == 0 {
		known.learn(parent.fn, fn)
	}
	parent.least = fn + 1
	return fn
}

func readUsed(r *entropy.Reader, names []string) (used []string) {
	last := 1
	for _, name := range names {
		uses := r.Bool(colName.In(last))
		last = 0
		if uses {
			used = append(used, name)
			last = 1
		}
	}
	return used
}

func readTree(r *entropy.Reader, unit uint64, names []string) tree {
	allNames, anyPruned := r.Bool(colFlags), r.Bool(colFlags)
	t := tree{names: names, nodes: make([]node, 0, min(r.Count(colNodes), maxNodes))}
	if !allNames {
		t.names = readUsed(r, names)
	}
	root := uint32(len(t.names))
	known, habits := newCallees(root), make([]habit, root+1)
	var path []open
	for n := (node{fn: root}); r.Err() == nil && len(t.nodes) < cap(t.nodes); {
		h := habits[n.fn]
		children := r.Count(colChildren.In(int(h.children)))
		n.self = r.Uint(colSelf.In(weightContext(h.self, children))) * unit
		if anyPruned {
			n.pruned = r.Uint(colPruned.In(weightContext(h.pruned, children))) * unit
		}
		habits[n.fn] = newHabit(n, children)
		t.nodes = append(t.nodes, n)
		path = append(path, open{fn: n.fn, left: children})
		for len(path) > 0 && path[len(path)-1].left == 0 {
			path = path[:len(path)-1]
		}
		if len(path) == 0 {
			break
		}
		n = node{fn: readCallee(r, known, &path[len(path)-1]), depth: uint32(len(path))}
	}
	if !anyPruned {
		return t
	}
	t.folded = make([]times, len(t.names))
	for fn := range t.folded {
		total := r.Uint(colTotal.In(int(habits[fn].self)))
		self := r.Uint(colOwn.In(ownContext(total, habits[fn])))
		switch {
		case self == 1 && total > 0:
			self = total
		case self > 0 && self <= total:
			self--
		}
		t.folded[fn] = times{self * unit, total * unit}
	}
	return t
}
