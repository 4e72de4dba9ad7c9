package tree

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/hist"
)

// Exact is a span's real times, in nanoseconds. A log has them only for the pieces that may be among the region's slowest.
type Exact struct {
	End      int64 // by how much it ends before its parent
	Duration int64
}

// MaxExact bounds the time that a piece with Exact times may cover, at about three days.
const (
	ExactBits = 48
	MaxExact  = 1 << ExactBits
)

func appendExact(dst []byte, all []Exact) []byte {
	for _, e := range all {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, e.End), uint64(e.Duration))
	}
	return dst
}

// HasExact reports whether the log has the piece's real times.
func (p *Piece) HasExact() bool { return p.exact.size() > 0 }

// AppendExact appends those of each of its nodes. Those of a damaged log are still in range, and in their nodes' buckets.
func (p *Piece) AppendExact(dst []Exact) []Exact {
	r := codec.NewReader(p.log.at(p.exact))
	for i := range p.Nodes {
		lo, hi := hist.Round(hist.FineScale).Bounds(p.Nodes[i].Bucket)
		dst = append(dst, Exact{r.Varint() % MaxExact, min(max(int64(r.Uvarint()), lo), hi)})
	}
	return dst
}
