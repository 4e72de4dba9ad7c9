package search

import (
	"cmp"
	"slices"
	"strings"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

// Span is what a search keeps of a span.
type Span struct {
	ID, Parent    uint64
	Kind          span.Kind
	Service, Name string
	Start, End    int64
}

// Trace is some spans of one trace, each with the sets that it is in. The zero value has none.
type Trace struct {
	spans []Span
	sets  []Sets
	place map[Span]int // a span that was sent twice is there once
	byID  map[uint64][]int
}

var parser = record.NewParser(nil)

// Add adds the spans of a piece to t. They can only be in the sets among.
func (p *Program) Add(t *Trace, piece exact.Piece, among Sets) {
	b, err := parser.Traces(piece.OTLP)
	if err != nil { // a ring gives only what it has parsed
		return
	}
	defer b.Release()
	if t.place == nil {
		t.place, t.byID = map[Span]int{}, map[uint64][]int{}
	}
	for _, v := range b.Views() {
		s := Span{v.ID, v.Parent, v.Kind, strings.Clone(v.Service), strings.Clone(v.Name()), v.Start, v.End}
		i, seen := t.place[s]
		if !seen {
			i = len(t.spans)
			t.place[s], t.byID[s.ID] = i, append(t.byID[s.ID], i)
			t.spans, t.sets = append(t.spans, s), append(t.sets, 0)
		}
		t.sets[i] |= p.Match(v, piece.Arrived, among)
	}
}

// Has returns the sets that some span of the trace is in.
func (t *Trace) Has() (all Sets) {
	for _, in := range t.sets {
		all |= in
	}
	return all
}

// Broken reports whether the parent of a span is missing.
func (t *Trace) Broken() bool {
	return slices.ContainsFunc(t.spans, func(s Span) bool { return s.Parent != 0 && t.byID[s.Parent] == nil })
}

// parents returns the place of each span's parent, or -1. A server span that has its client's id, as in Zipkin,
// goes under that client and takes the id's children.
func (t *Trace) parents() []int {
	clients, holders := map[uint64]int{}, map[uint64]int{} // places, plus 1
	for i, s := range t.spans {
		if s.ID != 0 && s.Kind == span.KindClient {
			clients[s.ID] = i + 1
		}
		if s.ID != 0 && (holders[s.ID] == 0 || s.Kind == span.KindServer) {
			holders[s.ID] = i + 1
		}
	}
	parents := make([]int, len(t.spans))
	for i, s := range t.spans {
		if parents[i] = holders[s.Parent] - 1; s.Kind == span.KindServer && clients[s.ID] != 0 {
			parents[i] = clients[s.ID] - 1
		}
		if parents[i] == i {
			parents[i] = -1
		}
	}
	return parents
}

// Select returns the spans of t that the query selects, the earliest first.
func (p *Program) Select(t *Trace) (selected []Span) {
	for i, in := range p.root.evaluate(t, t.parents()) {
		if in {
			selected = append(selected, t.spans[i])
		}
	}
	slices.SortFunc(selected, func(a, b Span) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID)) })
	return selected
}

// evaluate reports for each span of t whether it is in the node's set.
func (n *node) evaluate(t *Trace, parents []int) []bool {
	in := make([]bool, len(t.spans))
	if n.op == "" {
		for i := range in {
			in[i] = t.sets[i]&n.set != 0
		}
		return in
	}
	left, right := n.left.evaluate(t, parents), n.right.evaluate(t, parents)
	switch n.op {
	case Both, Either:
		if n.op == Either || slices.Contains(left, true) && slices.Contains(right, true) {
			for i := range in {
				in[i] = left[i] || right[i]
			}
		}
		return in
	case Child, Descendant:
		if n.op == Descendant {
			addDescendants(left, parents)
		}
		for i, parent := range parents {
			in[i] = parent >= 0 && left[parent]
		}
	case Parent, Ancestor:
		for i, above := range parents {
			for more := left[i]; more && above >= 0 && !in[above]; above = parents[above] {
				in[above], more = true, n.op == Ancestor
			}
		}
	case Sibling:
		t.markSiblings(in, left)
	}
	for i := range in {
		in[i] = in[i] && right[i]
	}
	return in
}

// markSiblings marks the spans whose parent has another child in a set. That parent may be missing.
func (t *Trace) markSiblings(marked, set []bool) {
	children := map[uint64][]uint64{} // up to two different ones of each parent
	for i, s := range t.spans {
		if known := children[s.Parent]; set[i] && s.Parent != 0 && len(known) < 2 && !slices.Contains(known, s.ID) {
			children[s.Parent] = append(known, s.ID)
		}
	}
	for i, s := range t.spans {
		marked[i] = slices.ContainsFunc(children[s.Parent], func(id uint64) bool { return id != s.ID })
	}
}

// addDescendants adds to a set all spans below its own. It takes linear time, even if parents form a cycle.
func addDescendants(set []bool, parents []int) {
	children := make([][]int, len(set))
	var open []int
	for i, parent := range parents {
		if parent >= 0 {
			children[parent] = append(children[parent], i)
		}
		if set[i] {
			open = append(open, i)
		}
	}
	for ; len(open) > 0; open = open[1:] {
		for _, child := range children[open[0]] {
			if !set[child] {
				set[child], open = true, append(open, child)
			}
		}
	}
}
