package archive

import (
	"iter"
	"slices"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
	"tracefold/internal/span/exact"
)

// Part is the spans that one region received. Nothing in them names the region,
// unless the sender did.
type Part struct {
	Region string
	// Traces may lack some if the trace is too large to Show. Resources has all.
	Traces ptrace.Traces

	packed      [][]byte // the others, as OTLP, which takes about a tenth of the memory
	packedShown int64    // their query.ShownOTLP
}

// Resources yields all the spans. Those that Traces lacks are decoded a piece at a time, and changes to them do not last.
func (p Part) Resources() iter.Seq2[int, ptrace.ResourceSpans] {
	return func(yield func(int, ptrace.ResourceSpans) bool) {
		for td, rest, n := p.Traces, p.packed, 0; ; rest = rest[1:] {
			for _, rs := range td.ResourceSpans().All() {
				if !yield(n, rs) {
					return
				}
				n++
			}
			if len(rest) == 0 {
				return
			}
			td, _ = decode(exact.Piece{OTLP: rest[0]})
		}
	}
}

// pack adds some spans that stay encoded, and returns their size.
func (p *Part) pack(td ptrace.Traces) int64 {
	piece := encodeOTLP(td)
	p.packed, p.packedShown = append(p.packed, piece), p.packedShown+query.ShownOTLP(td)
	return int64(len(piece))
}

func encodeOTLP(td ptrace.Traces) []byte {
	b, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it never fails
	return b
}

// Encoded returns all the spans as protobuf requests.
func (p Part) Encoded() [][]byte { return append([][]byte{encodeOTLP(p.Traces)}, p.packed...) }

// OTLP returns all the spans as one protobuf request, which is what requests make that follow each other.
func (t *Trace) OTLP() []byte {
	var pieces [][]byte
	for _, p := range t.Parts {
		pieces = append(pieces, p.Encoded()...)
	}
	return slices.Concat(pieces...)
}
