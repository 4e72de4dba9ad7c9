// Package regen regenerates traces from models.
//
// A model says how many trees have each shape, and has a histogram of durations for each call path. This package assigns
// those durations to spans, a block of trees at a time, so that children fit their parents (assign.go, repair.go,
// layout.go, past.go). It then joins the pieces of split traces across models (join.go, assemble.go), places them in
// their windows, and gives them attribute values (windows.go, values.go). search.go and tags.go decide which blocks a
// query needs.
//
// Regeneration is deterministic. The same models give the same trace on any node and for any query, so a trace's id is
// enough to find it again, and nothing is stored. Regenerating all traces gives exactly the model's counts.
package regen

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// Source is one model of one region.
type Source struct {
	Region   string
	Model    *model.Model
	Answered *model.Answered // may be nil
	// Sealed is the window that the model was sealed for. The default is its busiest.
	Sealed time.Time
	// ModelLookup, which is the same for all sources of a call, finds the other pieces of split trees. If it is nil, only the call's sources are joined.
	ModelLookup ModelLookup
	// AsLarge assigns the values of a small model without shared values as a large one's are, which is quicker, but its spans then agree less
	// on them. It changes the traces, so only tests set it. See journal/agreement.md.
	AsLarge bool
}

// Query selects the traces that have a span which passes every filter. A zero field does not filter.
type Query struct {
	From, To                 time.Time // the span's end is in [From, To)
	Regions                  []string  // it is in one of them
	Service, Operation       string
	MinDuration, MaxDuration time.Duration        // the span's bucket has such a duration, so its real one may have been
	Errors                   bool                 // the span failed
	NotStatus                []span.Status        // it has none of these
	Unnested                 bool                 // it is not call.Nested
	Rows                     func(*span.Row) bool // of the span
	Tags                     []values.Tag         // the span has them all, and the model can vouch for that
	// OnlyPolls, if set, says whether the root spans of a row that receives are no requests, though their model does not show that. It is for Unnested.
	OnlyPolls func(Source, *span.Row, span.Status) (bool, error)
	// Promising, if set, says whether a source may have a span in the range that passes the filters. It is not for a query with Clip.
	Promising func(Source) bool
	// WholeFrom and WholeTo are the range of the search that this query is a part of.
	WholeFrom, WholeTo time.Time
	// Unknown is told why spans that are left out may have had the Tags.
	Unknown func(reason string)
	// Dealt is told of a region where only some of a row's spans had the Tags, so that their times in a window are by chance.
	Dealt func(region string)
	Match func(*Trace) bool // a last filter
	// Clip leaves out the spans that fail From, To or Regions. The span that passes the other filters
	// may be among those, so that adjoining queries add up to one. It is for queries without a Limit.
	Clip  bool
	Bare  bool   // leaves out attributes and resources, which take half of a search's time
	Limit int    // the most traces; they are then spread over entry operations and durations
	Seed  uint64 // the same sources and seed give the same traces
	// Room, if set, is told the bytes of the tables and filters that could be decoded again, and returns how many may stay.
	Room func(bytes int64) int64
	// MaxSpans, if set, is where a trace is given up. TooLarge is then told of it.
	MaxSpans int
	TooLarge func(span.TraceID)
}

// Span is a regenerated span.
type Span struct {
	span.Span
	Region    string
	Coarsened bool // the model gave up something of its row, of its service's traces, or of its own tree
	Unpaired  bool // it may have values that no real span had together; or it begins a region's part of a Trace that is Unpaired and crosses regions
	Fragment  bool // no source holds its parent
	// CountedOnly means that its real trace was only counted. It has its row, status and duration, and lacks its other values and relatives.
	CountedOnly bool
	OnTime      bool // it ends within a model.Tick of the real span that it stands for. Any other is only sure to be in its window
}

// Trace is a regenerated tree, and any fragments that lost their way to it. A parent comes before its children.
type Trace struct {
	ID    span.TraceID
	Spans []Span
	// Fragment means that the top span had a parent which no source holds. Its Parent is then not 0.
	Fragment bool
	// Unpaired means that two of its spans may have values that no real trace had together.
	Unpaired bool

	clippedThreshold uint64 // see highestThreshold
}

// Clone returns a copy that shares no slice with t.
func (t *Trace) Clone() *Trace {
	c := &Trace{t.ID, slices.Clone(t.Spans), t.Fragment, t.Unpaired, t.clippedThreshold}
	for i := range c.Spans {
		c.Spans[i].Attrs = slices.Clone(c.Spans[i].Attrs)
	}
	return c
}

// ErrNotFound means that no source regenerates a trace with that id.
var ErrNotFound = errors.New("no such regenerated trace")

// ErrTooLarge means that a trace has more spans than were allowed.
var ErrTooLarge = errors.New("the trace is too large")

// Traces calls fn with each trace that q selects, and stops at its first error.
// The trace and its slices are reused after fn returns: Clone keeps one.
func Traces(ctx context.Context, sources []Source, q Query, fn func(*Trace) error) (err error) {
	defer catch(&err)
	s := newSearch(newEngine(ctx, sources, q.Seed, q.Limit == 0), q, fn)
	if s.maxSpans = q.MaxSpans; q.Limit == 0 {
		s.all()
	} else {
		s.sample()
	}
	return nil
}

// Lookup regenerates the trace that Traces gave that id under that seed, with any parent that has come since. maxSpans is as in a Query.
func Lookup(ctx context.Context, sources []Source, id span.TraceID, seed uint64, maxSpans int) (t *Trace, err error) {
	defer catch(&err)
	if _, ok := Locate(id); !ok {
		return nil, ErrNotFound
	}
	e := newEngine(ctx, sources, seed, false)
	e.maxSpans = maxSpans
	for _, s := range e.sources {
		if s.id != binary.BigEndian.Uint32(id[7:]) {
			continue
		}
		number := (binary.BigEndian.Uint32(id[11:]) - s.id) * unscatter
		if top := (piece{s, number}); e.has(top) && e.assemble(top).ID == id {
			if above := e.top(top); above != top {
				e.assemble(above)
			}
			e.assignValues()
			e.adoptTwins()
			e.trace.ID = id
			return e.trace.Clone(), nil
		}
	}
	return nil, ErrNotFound
}

// A trace id is a mark, the start of the top span's window in milliseconds (6
// bytes), the source (4), the scattered number of the top piece (4) and a check.
const (
	idMark    = 0xf0
	scatter   = 0x9e3779b1
	unscatter = 0x0e8b2f51 // the product of the two is 1 in 32 bits
)

func traceID(top piece, window time.Time) (id span.TraceID) {
	binary.BigEndian.PutUint64(id[:], uint64(window.UnixMilli())<<8)
	binary.BigEndian.PutUint32(id[7:], top.source.id)
	binary.BigEndian.PutUint32(id[11:], top.number*scatter+top.source.id)
	id[0] = idMark
	id[15] = byte(xxh3.Hash(id[:15]))
	return id
}

// Locate returns the start of the window of a regenerated trace's top span, and false for any other id.
func Locate(id span.TraceID) (time.Time, bool) {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:])<<8) >> 16).UTC(), id[0] == idMark && id[15] == byte(xxh3.Hash(id[:15]))
}

// abort carries an error from deep in a walk up to Traces or Lookup, as
// encoding/json does: nearly every step can read a model, and any failure ends the call.
type abort struct{ err error }

func check(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case abort:
		*err = r.err
	default:
		panic(r)
	}
}
