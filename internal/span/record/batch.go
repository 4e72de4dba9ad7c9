// Package record turns OTLP requests into compact frames, and frames into spans.
//
// A Parser validates a request and indexes it as a Batch. An Encoder writes the
// batch as one frame of a segment, with codes in place of repeated strings.
// Split sorts a segment's frames by partition, so that each shard can be sent
// its slice. A Decoder takes the runs out of slices, and an Unpacker turns
// those into spans. The formats are in docs/internals/formats/record.md.
package record

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Batch is the spans of one request, or some profiles. It points into the
// request, which must stay unchanged until Detach or Release.
type Batch struct {
	// Arrived is when the region took the batch, in Unix nanoseconds, or 0 if that is unknown.
	// A frame rounds it down to a second, on which windows end too.
	Arrived int64

	buf        []byte
	*attrTable // until Detach
	roles      roles
	added      []byte // as in Parser
	groups     []group
	scopes     []scopeOf
	spans      []parsedSpan
	names      []text   // of the spans
	dropped    []extent // the fields that hold dropped keys
	masked     []extent // the texts that would have become attributes with dropped keys
	others     []text   // the KeyValues of scopes, events and links
	contents   Contents
	profiles   []Profile
	traces     []span.TraceID // most of them once
	skipped    int            // spans that the parser has not read; see Parser.Only
	earliest   uint64         // of the spans' ends
	sampled    []sampled
	sampledOps []byte
	digest     Digest
	pieces     []piece  // what Detach has set aside
	kept       []bool   // whether it did so for each of traces
	err        error    // the first thing that is wrong with the request
	rows       []uint64 // by span, the hash of its dimensions; see HashRows
	served     served   // see FindRequests

	rewritten    bool // buf is a copy of the request, without its credentials
	unscreened   bool // the attributes of its spans may hold credentials, until Encode has looked
	longScreened bool // but for the long ones
	slim         bool
	unslimmed    map[span.TraceID]bool // the traces that Slim has left as they were

	formerDigests FormerDigests
	formerPrints
	encoded
}

// Profile is one profile to store.
type Profile struct {
	Service  string
	Identity uint64 // equal for a profile and its duplicates
	End      int64  // Unix nanoseconds
	Body     []byte
	Former   []uint64 // the other identities that earlier releases gave it
	Sent     int      // its bytes as it came, uncompressed. It is not stored.
	// VersionLabels is the stacks.VersionLabels of the label that gave its version, or 0 if it has none or that is not known.
	VersionLabels uint8
	// Fingerprint is the stacks.Fingerprint, which the request's digest covers. It is not stored.
	Fingerprint uint64
	// Route gives the partition, and 0 stands for the hash of Service. A resend must go where its former identity is.
	Route uint64
	// Unblanked is the Route of releases up to 732badbd, if a later one blanked the service. It is not stored.
	Unblanked uint64
}

func (p Profile) route() uint64 {
	if p.Route != 0 {
		return p.Route
	}
	return xxh3.HashString(p.Service)
}

// Identities returns the identity, and then the former ones.
func (p Profile) Identities() []uint64 { return append([]uint64{p.Identity}, p.Former...) }

// extent is a range of a request's bytes, or of a batch's spans or attributes.
type extent struct{ from, to uint32 }

func (x extent) len() int { return int(x.to - x.from) }

func between(from, to int) extent { return extent{uint32(from), uint32(to)} }

// group is the spans of one resource.
type group struct {
	serviceHash  uint64
	service      extent
	attrs, spans extent // attrs are the resource's own
	lacks        lack
	texts        extent // that its spans were the first to have; they may also have those of the service's groups just before it
}

// lack is what some of a group's spans have lost of their scopes, or of themselves. The resource's entry says so for all of them.
type lack uint8

const (
	lacksValues lack = 1 << iota
	lacksDimensions
	lacksAttributes // see Slim
)

type parsedSpan struct {
	skeleton
	trace   span.TraceID
	attrs   extent
	raw     extent // the Span message
	next    uint32 // a later span of the same trace and group, or 0
	follows bool   // it is some span's next
	kept    bool   // by Extract
	kind    span.Kind
}

// text is an attribute or a name as it came: a KeyValue, or the value of one that is made. Its ident
// stands for it, so that one which the dictionary knows is never read again.
type text struct {
	ident
	from  uint32
	sized uint32 // its size, and above that its note

	firstSpan, lastSpan uint32 // that have it
}

const (
	sizeBits     = 28
	maxTextBytes = 1<<sizeBits - 1
)

func (t *text) extent() extent { return extent{t.from, t.from + t.sized&maxTextBytes} }
func (t *text) note() note     { return note(t.sized >> sizeBits) }

// setNote gives a plain text that has its ident a note.
func (t *text) setNote(n note) { t.sized, t.hash = t.sized|uint32(n)<<sizeBits, t.hash+uint64(n)*odd }

// attr is an attribute that has been read, but not yet checked for valid UTF-8.
type attr struct {
	value  extent // the payload of the AnyValue's field, or for span.TypeOther the whole field
	key    uint32
	keyLen uint16
	typ    span.Type
	note   note
	scoped bool // it is the scope's
	usual  bool // see usualAttribute
}

func (a *attr) keyExtent() extent { return extent{a.key, a.key + uint32(a.keyLen)} }

// note is what else is known of an attribute.
type note uint8

const (
	plain      note = iota
	unkeepable      // the value nests a dropped key or a bad string

	// ofScope is added to either of those in the text of a scope's attribute.
	ofScope
	_

	// The attribute was made from another part of the span.
	madeScope
	madeStatus
	madeEvent
	madeException
	madeOmitted
	madeThreshold // it is hidden
)

var madeKeys = [...][]byte{
	madeScope:     []byte(span.KeyScopeName),
	madeStatus:    []byte(span.KeyStatusMessage),
	madeEvent:     []byte(span.KeyEventName),
	madeException: []byte(span.KeyExceptionType),
	madeOmitted:   []byte(span.KeyOmitted),
	madeThreshold: []byte(span.DimSampling),
}

func (b *Batch) bytes(x extent) []byte { return b.buf[x.from:x.to] }

func (b *Batch) key(a *attr) []byte {
	if a.note >= madeScope {
		return madeKeys[a.note]
	}
	key := b.buf[a.key : a.key+uint32(a.keyLen)]
	if a.scoped {
		return append([]byte(span.ScopePrefix), key...)
	}
	return key
}

// maxPooled is the size past which a buffer is not kept for its next use.
const maxPooled = 8 << 20

var batches reuse.Pool[Batch]

// ProfileBatch returns a batch of profiles.
func ProfileBatch(profiles ...Profile) *Batch {
	b := &Batch{profiles: profiles}
	b.digestProfiles(profiles)
	return b
}

// Spans returns the number of spans.
func (b *Batch) Spans() int { return len(b.spans) }

// Skipped returns the number of spans that Parser.Only has left out.
func (b *Batch) Skipped() int { return b.skipped }

// Service returns the hash of the service that all the batch is from, or 0 if there is no such service.
func (b *Batch) Service() uint64 {
	if len(b.profiles) > 0 && !slices.ContainsFunc(b.profiles, func(p Profile) bool { return p.Service != b.profiles[0].Service }) {
		return xxh3.HashString(b.profiles[0].Service)
	}
	if len(b.groups) > 0 && !slices.ContainsFunc(b.groups, b.groups[0].differs) {
		return b.groups[0].serviceHash
	}
	return 0
}

// EndingBetween yields the hashes of the operation and the row, and the end, of each span that ends in a range. Without HashRows, an operation has one row.
func (b *Batch) EndingBetween(from, to time.Time) iter.Seq2[[2]uint64, int64] {
	return func(yield func([2]uint64, int64) bool) {
		first, length := uint64(from.UnixNano()), uint64(to.Sub(from))
		if b.earliest >= uint64(to.UnixNano()) {
			return
		}
		for _, g := range b.groups {
			for i := g.spans.from; i < g.spans.to; i++ {
				if end := b.spans[i].end; end-first < length && !yield([2]uint64{b.opHash(&g, i), b.rowHash(&g, i)}, int64(end)) {
					return
				}
			}
		}
	}
}

// attrsOfService is how many attributes follow from a group on, until one of another service.
func (b *Batch) attrsOfService(at int) int {
	first, end := &b.groups[at], len(b.attrs)
	if i := slices.IndexFunc(b.groups[at:], first.differs); i >= 0 {
		end = int(b.groups[at+i].attrs.from)
	}
	return end - int(first.attrs.from)
}

func (g *group) differs(other group) bool { return g.serviceHash != other.serviceHash }

func (b *Batch) rowHash(g *group, i uint32) uint64 {
	if b.rows == nil {
		return b.opHash(g, i)
	}
	return b.opHash(g, i) + b.rows[i]
}

func (b *Batch) opHash(g *group, i uint32) uint64 {
	return combine(g.serviceHash+uint64(b.spans[i].kind), b.names[i].hash)
}

// Profiles returns the profiles.
func (b *Batch) Profiles() []Profile { return b.profiles }

// Size is the memory that the batch holds besides the request, or its copy.
func (b *Batch) Size() int {
	n := sizeOf(b.groups) + sizeOf(b.scopes) + sizeOf(b.spans) + sizeOf(b.names) + sizeOf(b.traces) + sizeOf(b.dropped) + sizeOf(b.masked) + cap(b.runs) + sizeOf(b.uses[kindPair])
	n += sizeOf(b.kept) + sizeOf(b.others) + sizeOf(b.contents.Terms)
	if b.attrTable != nil {
		n += b.size()
	}
	n += sizeOf(b.rows) + cap(b.formerPrints) + b.served.bytes()
	for _, p := range b.pieces {
		n += len(p.request)
	}
	for _, p := range b.profiles {
		n += len(p.Body)
	}
	return n
}

func sizeOf[T any](s []T) int { return cap(s) * int(unsafe.Sizeof(s[0])) }

func (b *Batch) dropRequest() {
	if b.attrTable != nil && b.size() <= maxPooled {
		attrTables.Put(b.attrTable)
	}
	b.buf, b.attrTable = nil, nil
}

// Release ends the use of the batch.
func (b *Batch) Release() {
	if b.dropRequest(); b.profiles == nil && b.Size() <= maxPooled {
		*b = Batch{groups: b.groups[:0], scopes: b.scopes[:0], spans: b.spans[:0], names: b.names[:0], traces: b.traces[:0], dropped: b.dropped[:0],
			kept: b.kept[:0], sampled: b.sampled[:0], sampledOps: b.sampledOps[:0], others: b.others[:0], contents: Contents{Terms: b.contents.Terms[:0]}, encoded: encoded{runs: b.runs[:0], uses: b.uses},
			served: b.served.emptied()}
		for kind := range b.uses {
			b.uses[kind] = b.uses[kind][:0]
		}
		batches.Put(b)
	}
}

// Scrub blanks the dropped attributes in the batch's Request itself, which stays valid
// OTLP, and reports whether there were any. Call it after the batch is encoded.
func (b *Batch) Scrub() bool {
	for _, x := range b.masked {
		for i := x.from; i < x.to; i++ {
			b.buf[i] = '*'
		}
	}
	for _, x := range b.dropped {
		blank(b.bytes(x))
	}
	return len(b.dropped)+len(b.masked) > 0
}

const minBlank = 5

// blank overwrites at least minBlank bytes of fields with an unknown one of equal size.
func blank(field []byte) {
	const unknownField = 100
	clear(field)
	head := protowire.AppendTag(field[:0], unknownField, protowire.BytesType)
	width := protowire.SizeVarint(uint64(len(field)))
	size := len(field) - len(head) - width
	for i := range width { // padded to the width that was set aside
		field[len(head)+i] = byte(size>>(7*i)) | 0x80
	}
	field[len(head)+width-1] &^= 0x80
}

// linkTraces chains the spans of each trace in each group, in order, and lists the traces. A trace may get several chains.
func (b *Batch) linkTraces() {
	var latest [2048]uint32 // by a trace's hash: its last span so far, plus 1
	earliest := uint64(math.MaxUint64)
	for _, g := range b.groups {
		for i := g.spans.from; i < g.spans.to; i++ {
			s := &b.spans[i]
			last := &latest[traceHash(&s.trace)>>53]
			if *last == 0 || b.spans[*last-1].trace != s.trace {
				b.traces = append(b.traces, s.trace)
			} else if *last > g.spans.from {
				b.spans[*last-1].next, s.follows = i, true
			}
			*last, earliest = i+1, min(earliest, s.end)
		}
	}
	b.earliest = earliest
}

// traceHash tells most traces apart by its top bits, whichever bytes of their ids vary.
func traceHash(id *span.TraceID) uint64 {
	return combine(binary.BigEndian.Uint64(id[:])^binary.BigEndian.Uint64(id[8:]), 0)
}

// Traces yields the id of each trace, most of them once.
func (b *Batch) Traces() iter.Seq[span.TraceID] { return slices.Values(b.traces) }
