package search

// Nesting is a span's place in its trace, in the numbers of a nested set. A span's Left and Right lie between those of its ancestors.
// Parent is its parent's Left, or -1 for a root. All are 0 if the span has no path to a root.
type Nesting struct{ Left, Right, Parent int }

// Nestings numbers the spans of a trace.
func (t *Trace) Nestings() map[Span]Nesting {
	parents, children := t.parents(), make([][]int, len(t.spans))
	var open []int
	for i, parent := range parents {
		if parent >= 0 {
			children[parent] = append(children[parent], i)
		} else if t.spans[i].Parent == 0 {
			open = append(open, i)
		}
	}
	all := make(map[Span]Nesting, len(t.spans))
	for next := 1; len(open) > 0; next++ {
		i := open[len(open)-1]
		n, entered := all[t.spans[i]]
		if entered {
			n.Right, open = next, open[:len(open)-1]
		} else if n, open = (Nesting{Left: next, Parent: -1}), append(open, children[i]...); parents[i] >= 0 {
			n.Parent = all[t.spans[parents[i]]].Left
		}
		all[t.spans[i]] = n
	}
	return all
}
