package span

import (
	"encoding/binary"
	"slices"
	"time"

	"tracefold/internal/base/reuse"
)

// Skeleton is a Span with numbers in place of pointers. It fills one cache line.
type Skeleton struct {
	ID, Parent  uint64
	Start, End  int64
	Op, Service uint64 // hashes
	Row, Form   uint32 // their numbers in the batch's Catalog
	First       uint32 // in Batch.Variables: its resource, and then the variables of its form
	Kind        Kind
	Status      Status
	Flags       Flags
}

// Skeleton returns the span's skeleton, without a row or values.
func (s *Span) Skeleton() Skeleton {
	return Skeleton{ID: s.ID, Parent: s.Parent, Start: s.Start, End: s.End,
		Op: s.Op.Hash, Service: s.Op.ServiceHash, Kind: s.Op.Kind, Status: s.Status, Flags: s.Flags}
}

// Duration is the span's length in nanoseconds. A negative one counts as zero.
func (s *Skeleton) Duration() int64 { return max(s.End-s.Start, 0) }

// MendStart corrects a start that is decades before the end, and flags the span. One in seconds,
// milliseconds or microseconds is converted. Any other, such as zero, gives a duration of zero.
func (s *Skeleton) MendStart() {
	if decades := int64(20 * 365 * 24 * time.Hour); s.End-s.Start >= decades {
		s.mendStart()
	}
}

func (s *Skeleton) mendStart() {
	sent := s.Start
	s.Start, s.Flags = s.End, s.Flags|BadClock
	for _, unit := range [...]int64{1e3, 1e6, 1e9} {
		if sent <= s.End/unit && sent >= (s.End-int64(MaxLate))/unit {
			s.Start = sent * unit
		}
	}
}

// MaxAttrs is how many attributes of one span a Batch keeps. Intake passes on fewer.
const MaxAttrs = 1024

// BatchSpans is about how many spans make a good Batch: all that is loaded for them fits the second-level cache.
const BatchSpans = 128

// Batch is the spans of some traces in flat arrays, which shards work through one step at a time.
// In a short loop over many spans, the waits for memory overlap.
type Batch struct {
	Catalog
	Traces    []Trace
	Spans     []Skeleton
	Variables []Variable
	Packed    []byte                // what the spans were unpacked from, which has their digests
	Contents  []uint64              // see Content
	Parents   []int32               // by span of a trace that HasParents: a place among the trace's spans, or -1
	Former    map[int][]Fingerprint // by place, like Contents: the other fingerprints that earlier releases gave a span

	spelled spelledTexts
	limit   int64
	pairs   []*Pair // scratch
}

// Trace is the spans of a Batch that have one trace id.
type Trace struct {
	ID         TraceID
	From, To   int  // in Batch.Spans
	Piece      bool // the trace was too large to gather, and this is a part of it
	HasParents bool
}

// NewBatch returns an empty batch, whose Catalog keeps about so many bytes alive at most.
func NewBatch(catalogBytes int64) *Batch {
	return &Batch{Catalog: newCatalog(), limit: catalogBytes, Former: map[int][]Fingerprint{}}
}

// Reset empties the batch. Its Catalog stays, unless that is full.
func (b *Batch) Reset() {
	const keep = 1 << 16 // spans; room for a giant trace is given back
	b.spelled.reset()
	if b.Traces, b.Spans, b.Variables, b.Packed = b.Traces[:0], b.Spans[:0], b.Variables[:0], b.Packed[:0]; cap(b.Spans) > keep || cap(b.Packed) > 64*keep {
		b.Spans, b.Variables, b.Packed, b.Contents, b.spelled.texts = nil, nil, nil, nil, nil
	}
	b.Contents = b.Contents[:0]
	clear(b.Former)
	if b.bytes > b.limit || b.Values() > MaxValues/2 {
		b.Catalog = newCatalog()
	}
}

// Prune is Reset at the end of a window that used so many of the Catalog's values. If that is few, the numbers start
// anew: first sightings of ids would otherwise fill the Catalog. The more forms it has, the longer that waits, as all must then be derived again.
func (b *Batch) Prune(used int) {
	if b.Reset(); b.Values() > 8*used+4*len(b.forms)+1<<16 {
		b.Catalog = newCatalog()
	}
}

// Content returns intake's hash of everything that the span at place i was sent with, or 0. Only spans that
// lack ids have one, as nothing else tells them from their resends. The places are those from before Keep.
func (b *Batch) Content(i int) uint64 {
	if i >= len(b.Contents) {
		return 0
	}
	return b.Contents[i]
}

// Keep leaves only the spans that a test chooses by their places, and the traces that then
// have any. It returns how many spans it removed.
func (b *Batch) Keep(test func(t *Trace, i int) bool) (removed int) {
	traces, n := b.Traces[:0], 0
	for k := range b.Traces {
		t, from := &b.Traces[k], n
		for i := t.From; i < t.To; i++ {
			if test(t, i) {
				b.Spans[n] = b.Spans[i]
				n++
			}
		}
		if t.HasParents = t.HasParents && n == t.To; n > from {
			t.From, t.To = from, n
			traces = append(traces, *t)
		}
	}
	removed, b.Traces, b.Spans = len(b.Spans)-n, traces, b.Spans[:n]
	return removed
}

var noResource = NewResource(nil)

// AddTrace adds a trace of whole spans. That is for tools and tests: it looks up each attribute.
func (b *Batch) AddTrace(id TraceID, spans []Span) {
	b.Traces = append(b.Traces, Trace{ID: id, From: len(b.Spans), To: len(b.Spans) + len(spans)})
	for i := range spans {
		s := &spans[i]
		flat, row, resource, attrs := s.Skeleton(), s.Row, s.Resource, s.Attrs[:min(len(s.Attrs), MaxAttrs)]
		if row == nil {
			row = NewRow(s.Op, nil)
		}
		if resource == nil {
			resource = noResource
		}
		flat.Row, flat.First = b.NumberRow(row), uint32(len(b.Variables))
		b.Variables = append(b.Variables, Numbered(b.NumberResource(resource)))
		for _, a := range attrs {
			var v Variable
			if !a.Opaque {
				v = b.Variable(b.NumberPair(a.Pair))
			} else if a.Digest != 0 {
				v, b.Packed = OpaqueVariable(len(b.Packed), 8), binary.LittleEndian.AppendUint64(b.Packed, a.Digest)
			}
			b.Variables, b.pairs = append(b.Variables, v), append(b.pairs, a.Pair)
		}
		flat.Form, b.pairs = b.numberKeys(flat.Row, b.pairs), b.pairs[:0]
		b.Spans = append(b.Spans, flat)
	}
}

// Loosen makes variables of all the attributes of the span whose variables are last. Spans
// that would each have a form of their own then share one.
func (b *Batch) Loosen(s *Skeleton) {
	form, next := b.Form(s.Form), len(b.Variables)-1
	b.Variables, b.pairs = reuse.Extend(b.Variables, int(s.First)+1+len(form)), reuse.Resize(b.pairs, len(form))
	for i, v := range slices.Backward(form) {
		if b.pairs[i] = b.Pair(v); v.Opaque() {
			b.Variables[int(s.First)+1+i], next = b.Variables[next], next-1
		} else {
			b.Variables[int(s.First)+1+i] = b.Variable(v)
		}
	}
	s.Form, b.pairs = b.numberKeys(s.Row, b.pairs), b.pairs[:0]
}

// Expand returns a whole span, which does not point into the batch.
func (b *Batch) Expand(s *Skeleton) Span {
	row, form, at := b.Row(s.Row), b.Form(s.Form), s.First
	attrs := make([]Attr, len(form))
	for i, v := range form {
		if v.Opaque() {
			if at++; b.Variables[at].Opaque() {
				attrs[i].Digest = b.Digest(b.Variables[at])
			} else {
				v = b.Variables[at].Value()
			}
		}
		attrs[i].Pair = b.PairUnder(form[i], v)
	}
	return Span{ID: s.ID, Parent: s.Parent, Start: s.Start, End: s.End, Op: row.Op, Row: row,
		Resource: b.Resource(b.Variables[s.First].Value()), Attrs: attrs, Status: s.Status, Flags: s.Flags}
}
