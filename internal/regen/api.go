// Package regen deals traces out of models.
package regen

import (
	"context"
	"errors"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// Source is one model of one region. To join cut trees, pass every region's
// models that hold spans of the range, and those just before and after.
type Source struct {
	Region string
	Model  *model.Model
}

// Query selects the traces that have a span which passes every filter. A zero field does not filter.
type Query struct {
	From, To                 time.Time // the span's end is in [From, To)
	Region                   string
	Service, Operation       string
	MinDuration, MaxDuration time.Duration
	Errors                   bool              // the span failed
	Match                    func(*Trace) bool // a last filter, such as on attributes
	// Clip leaves out the spans that fail From, To or Region, so that adjoining queries give each span once.
	Clip  bool
	Limit int    // the most traces; they are then spread over entry operations and durations
	Seed  uint64 // the same sources and seed give the same traces
}

// Span is a regenerated span.
type Span struct {
	span.Span
	Region    string
	Coarsened bool // its service is flagged
}

// Trace is a regenerated tree. A parent comes before its children.
type Trace struct {
	ID    span.TraceID
	Spans []Span
	// Fragment means that the top span had a parent which no source holds. Its Parent is then not 0.
	Fragment bool
}

// ErrNotFound means that no source regenerates a trace with that id.
var ErrNotFound = errors.New("no such regenerated trace")

// Traces calls fn with each trace that q selects, and stops at its first error.
// The trace and its slices are reused after fn returns: Clone keeps one.
func Traces(ctx context.Context, sources []Source, q Query, fn func(*Trace) error) error { return nil }

// Clone returns a copy that shares no slice with t.
func (t *Trace) Clone() *Trace { return t }

// Locate returns the start of the window of a regenerated trace's top span, and false for any other id.
func Locate(id span.TraceID) (time.Time, bool) { return time.Time{}, false }

// Lookup regenerates the trace that Traces gave that id under that seed.
func Lookup(ctx context.Context, sources []Source, id span.TraceID, seed uint64) (*Trace, error) {
	return nil, ErrNotFound
}
