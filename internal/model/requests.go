package model

import (
	"tracefold/internal/span"
)

// Requests tells the requests in traces by a shard's rules, for a caller that fits no model. It is not safe for concurrent use.
type Requests struct {
	batch  *span.Batch
	layers layers
}

// NewRequests returns one that knows of no consumers yet.
func NewRequests() *Requests {
	const catalogBytes = 4 << 20
	return &Requests{span.NewBatch(catalogBytes), layers{consumers: consumers{}}}
}

// Nested is the function of that name, but finds empty polls by the consumers that it has seen.
func (r *Requests) Nested(spans []span.Span) []bool {
	defer r.batch.Reset()
	return r.layers.nested(r.batch, spans, func(int, *span.Row) bool { return false })
}

// EndWindow lets it forget the consumers that have gone.
func (r *Requests) EndWindow() { r.layers.consumers.age() }
