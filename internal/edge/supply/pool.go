package supply

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

// pool is a uniform sample of bounded size. Past the bound it raises its level and
// drops whole traces, so what is left is still all that one threshold keeps.
type pool struct {
	level  exact.Level
	limit  int // bytes
	pieces []exact.Piece
	bytes  int
	sizes  map[span.TraceID]int
	has    map[pieceKey]bool
}

type pieceKey struct {
	trace span.TraceID
	hash  uint64
}

func newPool(level exact.Level, limit int) *pool {
	return &pool{level: level, limit: limit, sizes: map[span.TraceID]int{}, has: map[pieceKey]bool{}}
}

// wants reports whether add would keep spans of a trace.
func (p *pool) wants(id span.TraceID) bool {
	return p.level.Keeps(id) && p.sizes[id] <= min(p.limit/4, traceBytes)
}

// add takes the pieces that it lacks. A trace is truncated at traceBytes or a quarter of
// the limit, so that one giant does not cost all the others their place.
func (p *pool) add(pieces ...exact.Piece) {
	for _, piece := range pieces {
		key := pieceKey{piece.Trace, xxh3.Hash(piece.OTLP)}
		if !p.wants(piece.Trace) || p.has[key] {
			continue
		}
		p.has[key] = true
		p.sizes[piece.Trace] += len(piece.OTLP)
		if !p.wants(piece.Trace) {
			piece.OTLP, piece.Marks = nil, exact.Truncated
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
	p.pieces = slices.DeleteFunc(p.pieces, func(piece exact.Piece) bool { return !p.level.Keeps(piece.Trace) })
	maps.DeleteFunc(p.sizes, func(id span.TraceID, _ int) bool { return !p.level.Keeps(id) })
	maps.DeleteFunc(p.has, func(key pieceKey, _ bool) bool { return !p.level.Keeps(key.trace) })
	p.bytes = exact.Size(p.pieces)
}
