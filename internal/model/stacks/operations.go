package stacks

import (
	"slices"
	"strings"

	"tracefold/internal/span"
	spans "tracefold/internal/span/record"
	"tracefold/internal/span/redact"
)

// A sample's operation is stored as one more frame, at the root of its stack. So it is merged, pruned and
// charged to the link as a function is, and a profile that names no operation is stored as it would be without them.
// A Merger shows no such frame. operationMark starts its symbol.
const operationMark = "\x01operation "

// OperationLabel is the usual label by which profilers name the span that a sample was taken in.
const OperationLabel = "span_name"

// NamesOperation reports whether a sample's label does that. The eBPF profiler puts a prefix before the labels that a process has set.
func NamesOperation(label string) bool {
	label = strings.TrimPrefix(label, "process.context.label.")
	return label == OperationLabel || label == "span.name" || label == "trace endpoint"
}

func isOperation(symbol string) bool { return strings.HasPrefix(symbol, operationMark) }

// operationSymbol gives the same for a name as it was sent, and as its spans are counted.
func operationSymbol(name string) string {
	name = spans.OperationName(name)
	return operationMark + normalize(strings.ReplaceAll(span.Shorten(name, span.MaxKeyBytes), fileMark, "\uFFFD"))
}

// operations is what a parser knows of its samples' labels.
type operations struct {
	keepOperations bool
	operation      uint32            // of the sample that was read last: the builder's number for it, or unnamed
	operationNames map[uint64]uint32 // by string index
}

// readLabel sets p.operation if a sample's label names one.
func (p *parser) readLabel(label extent) {
	key := p.number(label, 1)
	if key >= uint64(len(p.tables[fieldString])) || !NamesOperation(p.text(key)) {
		return
	}
	value := p.number(label, 2)
	if value >= uint64(len(p.tables[fieldString])) || p.text(value) == "" {
		return
	}
	fn, known := p.operationNames[value]
	if !known && p.useText(len(p.text(value))) {
		if p.operationNames == nil {
			p.operationNames = map[uint64]uint32{}
		}
		fn = p.name(operationSymbol(redact.Name.Redact(p.text(value))))
		p.operationNames[value] = fn
	}
	p.operation = fn
}

// Operations returns the operations that a series knows of.
func (s *Series) Operations() (names []string) {
	for _, symbol := range s.names {
		if name, ok := strings.CutPrefix(symbol, operationMark); ok {
			names = append(names, name)
		}
	}
	return names
}

// Unattributed is the time that was pruned together with its operation, if it had one.
func (s *Series) Unattributed() uint64 {
	nanos := min(s.nodes[0].pruned, s.Time())
	for fn, f := range s.folded {
		if isOperation(s.names[fn]) {
			nanos -= min(nanos, f.total)
		}
	}
	return nanos
}

// OfOperation returns the part of s that was sampled in an operation, or in those that have it as their template.
// That is nil if there is none. Which functions ran in its folded branches is not known.
func (s *Series) OfOperation(name string) *Series {
	wanted, symbol := make([]bool, len(s.names)), operationSymbol(name)
	part := Series{Key: s.Key, Profiles: s.Profiles, tree: tree{names: s.names, nodes: []node{{}}}}
	for fn := range s.names {
		has, ok := strings.CutPrefix(s.names[fn], operationMark)
		if wanted[fn] = ok && (s.names[fn] == symbol || span.Template(has) == name); wanted[fn] && len(s.folded) > 0 {
			part.nodes[0].pruned += s.folded[fn].total
		}
	}
	part.Nanos = part.nodes[0].pruned
	inside := false
	for _, n := range s.nodes[1:] {
		if inside = n.depth == 1 && wanted[n.fn] || n.depth > 1 && inside; inside {
			part.nodes = append(part.nodes, n)
			part.Nanos += n.self + n.pruned
		}
	}
	if part.Nanos == 0 {
		return nil
	}
	part.Samples, part.slack = s.samplesIn(part.Nanos), part.prunedTime()
	return part.WithoutOperations()
}

// WithoutOperations returns s as if no sample had named its operation.
func (s *Series) WithoutOperations() *Series {
	if !slices.ContainsFunc(s.names, isOperation) {
		return s
	}
	out := *s
	out.nodes, out.folded = []node{s.nodes[0]}, slices.Clone(s.folded)
	for fn := range out.folded {
		if isOperation(s.names[fn]) {
			out.folded[fn] = times{}
		}
	}
	var lift uint32
	for _, n := range s.nodes[1:] {
		if n.depth == 1 {
			if lift = 0; isOperation(s.names[n.fn]) {
				out.nodes[0].self += n.self
				out.nodes[0].pruned += n.pruned
				lift = 1
				continue
			}
		}
		n.depth -= lift
		out.nodes = append(out.nodes, n)
	}
	b := newBuilder()
	defer b.release()
	b.add(&out) // it merges the siblings that now have one name
	return b.series(&Series{Key: s.Key})
}

// prunedLike returns a builder with s, which is whole, cut back to the branches of plain. That is s without its operations, and pruned.
func (s *Series) prunedLike(plain *Series) *builder {
	kept, out := newBuilder(), newBuilder()
	defer kept.release()
	kept.add(plain)
	size := uint32(len(kept.vertices))
	out.samples, out.nanos, out.slack, out.isPruned = s.Samples, s.Nanos, plain.slack, true
	numbers := make([]uint32, len(plain.names))
	for fn, name := range plain.names {
		numbers[fn] = out.name(name)
	}
	out.addFolded(plain.folded, numbers)
	type place struct{ kept, out uint32 } // kept is size or more in a branch that is cut
	path := []place{{}}
	out.vertices[0].self = s.nodes[0].self
	for _, n := range s.nodes[1:] {
		at, name := path[n.depth-1], s.names[n.fn]
		if at.kept < size && !isOperation(name) {
			at.kept = kept.child(at.kept, kept.name(name))
		}
		if at.kept < size {
			at.out = out.child(at.out, out.name(name))
			out.vertices[at.out].self += n.self
		} else {
			out.vertices[at.out].pruned += n.self
		}
		path = append(path[:n.depth], at)
	}
	return out
}
