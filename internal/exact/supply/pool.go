package supply

import (
	"slices"

	"tracefold/internal/exact"
	"tracefold/internal/span"
)

// pool is a uniform sample of bounded size. Past the bound it raises its level and
// drops whole traces, so what is left is still all that one threshold keeps.
type pool struct {
	level  exact.Level
	limit  int // bytes
	pieces []exact.Piece
	bytes  int
	sizes  map[span.TraceID]int
}

func newPool(level exact.Level, limit int) *pool {
	return &pool{level: level, limit: limit, sizes: map[span.TraceID]int{}}
}

// wants reports whether add would keep spans of a trace.
func (p *pool) wants(id span.TraceID) bool { return p.level.Keeps(id) && p.sizes[id] <= p.limit/4 }

// add takes pieces. A trace is cut at a quarter of the limit, so that one giant
// does not cost all the others their place.
func (p *pool) add(pieces ...exact.Piece) {
	for _, piece := range pieces {
		if !p.wants(piece.Trace) {
			continue
		}
		if p.sizes[piece.Trace] += len(piece.OTLP); !p.wants(piece.Trace) {
			piece.OTLP, piece.Marks = nil, exact.Cut
		}
		p.pieces = append(p.pieces, piece)
		for p.bytes += exact.Size([]exact.Piece{piece}); p.bytes > p.limit; {
			p.raise(p.level + 1)
		}
	}
}

// raise makes the level at least level.
func (p *pool) raise(level exact.Level) {
	if level <= p.level {
		return
	}
	p.level = min(level, exact.None)
	p.pieces = slices.DeleteFunc(p.pieces, func(piece exact.Piece) bool {
		if !p.level.Keeps(piece.Trace) {
			delete(p.sizes, piece.Trace)
		}
		return !p.level.Keeps(piece.Trace)
	})
	p.bytes = exact.Size(p.pieces)
}
