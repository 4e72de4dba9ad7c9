package archive

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
)

// decode returns a piece's spans, and whether they are all that its region had.
func decode(p exact.Piece) (ptrace.Traces, bool) {
	td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(p.OTLP)
	if err != nil {
		return ptrace.NewTraces(), false
	}
	return td, p.Marks&exact.Truncated == 0
}

// ServiceOf returns the service that models count a resource's spans under.
func ServiceOf(resource pcommon.Resource) string {
	var name string
	if v, ok := resource.Attributes().Get("service.name"); ok {
		name = v.Str()
	}
	return record.ServiceName(name)
}

// spansOf yields each span with its service.
func spansOf(p Part) iter.Seq2[string, ptrace.Span] {
	return func(yield func(string, ptrace.Span) bool) {
		for _, rs := range p.Resources() {
			service := ServiceOf(rs.Resource())
			for _, ss := range rs.ScopeSpans().All() {
				for _, s := range ss.Spans().All() {
					if !yield(service, s) {
						return
					}
				}
			}
		}
	}
}

// identity is equal for a span and its duplicates.
type identity struct {
	id         pcommon.SpanID
	kind       ptrace.SpanKind
	service    string
	start, end pcommon.Timestamp
	content    string // of a span without an id
}

// sighting is what the notes need of a span, besides its identity.
type sighting struct {
	parent  pcommon.SpanID
	arrived int64 // of its first copy
}

// builder puts a trace together.
type builder struct {
	id    span.TraceID
	kinds exact.Kinds
	parts []Part
	seen  map[identity]sighting
	// cut has the kinds under which spans were left out.
	cut   exact.Kinds
	bytes int
	shown int64 // the trace's ShownBytes so far
	kept  int64 // the memory of parts
	// held counts what a look-up holds. Once that fails, nothing more is added.
	held *query.Reservation
	// dropKeys is by region. A region takes them out of what it sends now, so they matter only for stored pieces.
	dropKeys map[string][]string
}

// decodedBytes is what a byte of OTLP counts for while it is decoded. Short attributes take about that.
const decodedBytes = 10

// seenBytes is about what a span takes in builder.seen.
const seenBytes = 150

func newBuilder(id span.TraceID, held *query.Reservation) *builder {
	return &builder{id: id, seen: map[identity]sighting{}, held: held}
}

// add takes the spans of the trace that are new. Pieces that do not say when they arrived did so in came.
func (b *builder) add(region string, pieces []exact.Piece, came interval) {
	parser := record.NewParser(b.dropKeys[region])
	for _, p := range pieces {
		if p.Trace != b.id || b.id == (span.TraceID{}) { // spans without a trace id make no trace
			continue
		}
		guess := decodedBytes * int64(len(p.OTLP))
		if b.held.Add(guess) != nil {
			return
		}
		td, whole := decode(p.Cleaned(parser))
		b.kinds |= p.Kinds
		b.bytes += len(p.OTLP)
		if !whole {
			b.cut |= p.Kinds
		}
		within := came
		if p.Arrived != 0 {
			within = interval{p.Arrived, p.Arrived}
		}
		td.ResourceSpans().RemoveIf(func(rs ptrace.ResourceSpans) bool { return b.removeSeen(rs, within) })
		kept := b.keep(region, td)
		b.kept += kept
		b.held.Count(kept - guess)
	}
}

// keep adds new spans, and returns the memory that they take. Past one query's memory they are packed, as no answer can show such a trace.
func (b *builder) keep(region string, td ptrace.Traces) int64 {
	if td.ResourceSpans().Len() == 0 {
		return 0
	}
	i, ok := slices.BinarySearchFunc(b.parts, region, func(p Part, region string) int { return cmp.Compare(p.Region, region) })
	if !ok {
		b.parts = slices.Insert(b.parts, i, Part{Region: region, Traces: ptrace.NewTraces()})
	}
	shown := query.ShownOTLP(td)
	if b.shown += shown; b.shown/2 > b.held.Limit() {
		return b.parts[i].pack(td) + seenBytes*int64(td.SpanCount())
	}
	td.ResourceSpans().MoveAndAppendTo(b.parts[i].Traces.ResourceSpans())
	return shown / 2
}

// removeSeen removes duplicates, and reports whether nothing is left.
func (b *builder) removeSeen(rs ptrace.ResourceSpans, came interval) bool {
	service := ServiceOf(rs.Resource())
	rs.ScopeSpans().RemoveIf(func(ss ptrace.ScopeSpans) bool {
		ss.Spans().RemoveIf(func(s ptrace.Span) bool {
			key := identity{
				id:      s.SpanID(),
				kind:    s.Kind(),
				service: service,
				start:   s.StartTimestamp(),
				end:     s.EndTimestamp(),
			}
			if key.id.IsEmpty() {
				key.content = fmt.Sprintf("%q %d %s %q", s.Name(), s.Status().Code(), s.ParentSpanID(), s.Attributes().AsRaw())
			}
			arrived := min(max(int64(key.end), came.start), came.end)
			first, seen := b.seen[key]
			if !seen || arrived < first.arrived {
				b.seen[key] = sighting{s.ParentSpanID(), arrived}
			}
			return seen
		})
		return ss.Spans().Len() == 0
	})
	return rs.ScopeSpans().Len() == 0
}

// trace returns the trace, without notes, or nil if it has no spans.
func (b *builder) trace() *Trace {
	if len(b.seen) == 0 {
		return nil
	}
	t := &Trace{TraceID: b.id, Parts: b.parts, Notes: []string{}}
	t.ID, t.Kinds, t.Spans = b.id.String(), b.kinds, len(b.seen)
	ids := map[pcommon.SpanID]bool{{}: true}
	for key := range b.seen {
		ids[key.id] = true
	}
	start, end := int64(math.MaxInt64), int64(math.MinInt64)
	var top [2]uint64 // whether the top span has a parent, and its start
	for _, p := range b.parts {
		t.Regions = append(t.Regions, p.Region)
		for service, s := range spansOf(p) {
			began, _ := pspan.Times(s)
			start, end = min(start, began), max(end, int64(s.EndTimestamp()))
			t.Errors += int(bit(pspan.Failed(s)))
			t.Partial = t.Partial || !ids[s.ParentSpanID()]
			rank := [2]uint64{bit(!s.ParentSpanID().IsEmpty()), uint64(began)}
			if t.Service == "" || slices.Compare(rank[:], top[:]) < 0 {
				top, t.Service, t.Operation = rank, service, record.OperationName(s.Name())
			}
		}
	}
	t.Start, t.Duration = time.Unix(0, start).UTC(), time.Duration(max(end-start, 0))
	return t
}
