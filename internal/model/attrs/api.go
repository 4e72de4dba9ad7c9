// Package attrs is the model's table of attribute and resource values.
package attrs

import (
	"tracefold/internal/entropy"
	"tracefold/internal/span"
)

// Node is one span of a tree that is being fitted.
type Node struct {
	Span   *span.Span
	Parent int32 // the parent's place among the nodes, or -1
	// Service and Op name the service and the operation, after any folding.
	// They must be the same on all shards; Op.ServiceHash and Op.Hash will do.
	Service, Op uint64
}

// Fitter counts one shard's attributes for one window.
type Fitter struct{}

// NewFitter returns a Fitter that stays within memoryBytes.
func NewFitter(memoryBytes int64) *Fitter { return &Fitter{} }

// Add counts the spans of a tree or forest, in any order. It keeps nothing of nodes.
func (f *Fitter) Add(nodes []Node) {}

// AppendPartial appends all that was counted for a service, and frees it.
func (f *Fitter) AppendPartial(dst []byte, service uint64) []byte { return dst }

// Rungs is the number of rungs. Rung 0 is the default, and the last keeps no attributes.
const Rungs = 5

// FirstFlagged is the first rung that may give up something that a gate depends on.
const FirstFlagged = 2

// Report is what a service's table is like at one rung.
type Report struct {
	Bytes           int      // an estimate, with its share of the words
	GaveUp          []string // flag the service if this is not empty, at any rung
	Values, Trimmed uint64   // attribute values counted, and those that became placeholders
}

// Merger merges and encodes the services of one key range.
type Merger struct{}

// Add merges every shard's partial of the next service. index maps a Node.Op
// to the number by which the model knows that operation within the service,
// many to one if names were folded since, or to -1. It keeps nothing of parts.
func (m *Merger) Add(parts [][]byte, index func(op uint64) int) error { return nil }

// Reports returns each service's report at each rung, in the order of Add.
func (m *Merger) Reports() [][Rungs]Report { return nil }

// Encode returns each service's block at its rung, and the sorted keys and
// values that the blocks refer to. A block may be empty.
func (m *Merger) Encode(rungs []int) (words []string, blocks [][]byte) {
	return nil, make([][]byte, len(rungs))
}

// Words are the keys and values of one key range. They are safe for concurrent use.
type Words struct{}

// NewWords takes the words that Encode returned.
func NewWords(words []string) *Words { return &Words{} }

// Table is one service's attributes in one model. It is immutable.
type Table struct{}

// Decode reads a block. usage may be nil.
func Decode(block []byte, words *Words, usage entropy.Usage) (*Table, error) { return &Table{}, nil }

// Target is one regenerated span that needs attributes.
type Target struct {
	Span   *span.Span // with its status and times; Deal sets Attrs and Resource
	Table  *Table     // of the span's service, in the model that it comes from
	Parent int32      // the parent's place among the targets, before this one; or -1
	Op     int32      // the number that Merger.Add's index gave its operation
}

// Dealer deals values to regenerated spans. It is not safe for concurrent use.
type Dealer struct{}

// NewDealer returns a Dealer. An exact one uses values up, so that once it has
// dealt to each span of a model, each value came as often as it was counted. It
// holds on to every Table that it sees. Any other draws in proportion, so a
// trace's values depend on nothing but the trace and its seed.
func NewDealer(exact bool) *Dealer { return &Dealer{} }

// Deal deals to one trace. Attrs is valid until the next call; what it points
// to, and Resource, may be kept. A placeholder is an Opaque pair.
func (d *Dealer) Deal(trace []Target, seed uint64) {
	for _, t := range trace {
		t.Span.Attrs, t.Span.Resource = nil, span.NewResource(nil)
	}
}
