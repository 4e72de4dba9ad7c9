package pyroscope

import (
	"cmp"
	"math"
	"slices"

	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"

	"tracefold/internal/model/stacks"
)

// The nodes of a flame graph, by default and at most.
const defaultNodes, maxNodes = 8192, 1 << 18

// tree adds up the stacks of one or two sides. Node 0 is the root, and each other node comes after its parent.
type tree struct {
	nodes    []node
	children map[edge]int
	path     []int // of the last stack, below the root. The next one usually shares most of it.
}

type edge struct {
	parent int
	name   string
}

type node struct {
	edge
	total, self [2]uint64
}

func newTree() *tree { return &tree{nodes: []node{{}}, children: map[edge]int{}} }

func (t *tree) add(side int, frames []string, nanos uint64) {
	if nanos == 0 {
		return
	}
	at := 0
	t.nodes[0].total[side] = stacks.Plus(t.nodes[0].total[side], nanos)
	for depth, name := range frames {
		if depth == len(t.path) || t.nodes[t.path[depth]].name != name {
			t.path = append(t.path[:depth], t.child(edge{at, name}))
		}
		at = t.path[depth]
		t.nodes[at].total[side] += nanos
	}
	t.nodes[at].self[side] += nanos
}

func (t *tree) child(e edge) int {
	i, ok := t.children[e]
	if !ok {
		i, t.nodes = len(t.nodes), append(t.nodes, node{edge: e})
		t.children[e] = i
	}
	return i
}

func (n *node) weight() uint64 { return stacks.Plus(n.total[0], n.total[1]) }

func (t *tree) empty() bool     { return t.nodes[0].weight() == 0 }
func (t *tree) overflows() bool { return t.nodes[0].weight() > math.MaxInt64 }

func (t *tree) bytes() int64 {
	const nodeBytes = 130 // with its place in the map
	return nodeBytes * int64(len(t.nodes))
}

// heaviest returns the children of each node, by name, among the so many nodes with the most time. A negative number stands for all.
func (t *tree) heaviest(n int64) map[int][]int {
	if n = cmp.Or(n, defaultNodes); n < 0 || n > maxNodes {
		n = maxNodes
	}
	order := make([]int, len(t.nodes)-1)
	for i := range order {
		order[i] = i + 1
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(t.nodes[b].weight(), t.nodes[a].weight()), a-b) }) // so parents come first
	order = order[:min(len(order), int(n))]
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(t.nodes[a].name, t.nodes[b].name) })
	children := map[int][]int{}
	for _, i := range order {
		children[t.nodes[i].parent] = append(children[t.nodes[i].parent], i)
	}
	return children
}

// flame is a tree as Pyroscope's messages have it. For each side, a node has its gap from the end of the one before it on its level,
// its total and its self time. The index of its name comes last. Its children start after its self time.
type flame struct {
	names   []string
	levels  []*querierv1.Level
	totals  [2]int64
	maxSelf int64

	sides  int
	places map[string]int // in names
	ends   [][2]uint64    // of the last node of each level
}

// flame keeps a number of nodes. What it cuts from a node becomes a child named "other".
func (t *tree) flame(root string, sides int, nodes int64) *flame {
	t.nodes[0].name = root
	f, children := &flame{sides: sides, places: map[string]int{}, totals: [2]int64{int64(t.nodes[0].total[0]), int64(t.nodes[0].total[1])}}, t.heaviest(nodes)
	var walk func(i, depth int, start [2]uint64)
	walk = func(i, depth int, start [2]uint64) {
		n := &t.nodes[i]
		f.put(n, depth, start)
		next, end := plus(start, n.self), plus(start, n.total)
		for _, child := range children[i] {
			walk(child, depth+1, next)
			next = plus(next, t.nodes[child].total)
		}
		if cut := [2]uint64{end[0] - next[0], end[1] - next[1]}; next != end {
			f.put(&node{edge{name: "other"}, cut, cut}, depth+1, next)
		}
	}
	walk(0, 0, [2]uint64{})
	return f
}

func plus(a, b [2]uint64) [2]uint64 { return [2]uint64{a[0] + b[0], a[1] + b[1]} }

func (f *flame) put(n *node, depth int, start [2]uint64) {
	if depth == len(f.levels) {
		f.levels, f.ends = append(f.levels, &querierv1.Level{}), append(f.ends, [2]uint64{})
	}
	place, ok := f.places[n.name]
	if !ok {
		place, f.names = len(f.names), append(f.names, n.name)
		f.places[n.name] = place
	}
	level := f.levels[depth]
	for side := range f.sides {
		level.Values = append(level.Values, int64(start[side]-f.ends[depth][side]), int64(n.total[side]), int64(n.self[side]))
		f.maxSelf = max(f.maxSelf, int64(n.self[side]))
	}
	level.Values, f.ends[depth] = append(level.Values, int64(place)), plus(start, n.total)
}
