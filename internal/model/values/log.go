package values

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// Node is what the model knows of one span of a linked trace, beside its skeleton.
type Node struct {
	Service, Row uint64 // hashes, after any folding
	Window       int64  // as a number of windows since 1970
	Caller       Caller
	Number       uint32 // the row's, on this shard; small
	Bucket       uint16 // fine
	Status       span.Status
}

// The tags that begin a chunk's definitions.
const (
	tagValue    = iota // a code, the KeyNumber of an opaque one, and its word
	tagResource        // a code, whether the resource is Short, and its words
	tagAlias           // an alias and its word
	tagForm            // service, row, window, status and attributes, which take the next number
	tagStop            // a service whose further spans are left out
	tagCounts          // each form's spans. Then codes, aliases and forms start anew
)

// A span's head is its duration's bucket, these bits, and in its third byte its Moment.
const (
	newTraceOfRow = 1 << (10 + iota)
	newTraceOfService
	newCaller
	newResource
)

// A variable's byte may also be one of these.
const (
	withDigest          = span.BySize + 1 + iota // its digest follows
	asBefore                                     // the last that its form had by number, among those that are equal modulo remembered
	withUnsampledDigest                          // as withDigest, but this use is no evidence that the key's values recur
)

const remembered, digestBytes = 4, 8

// Log is one shard's values of one window. It counts nothing: each span becomes a record in its slot's
// chunks, with a byte for each variable of its form. A value's code is its number in the catalog.
// It is not safe for concurrent use.
type Log struct {
	id           uint64 // the hash of the trace at hand
	limit, bytes int64
	slots        []slot
	services     []logService
	byHash       map[uint64]uint32 // of services
	trace, used  uint32
	epoch        uint64             // of the catalog
	wasNamed     map[uint64]*keySet // by service: named in the last window

	*logMemory
}

// logMemory is what one window's Log hands to the next.
type logMemory struct {
	forms [span.StatusError + 1][]formState // by status and the catalog's number
	// parked has the states of the forms that have had spans in several windows, but for the last of those.
	parked  map[parkedForm]formState
	keys    []uint32        // of their variables
	known   []known         // by code
	aliases [1 << 16]uint64 // a bit for each slot that has the definition
	touched uint32          // keeps loads from being optimized away
}

type parkedForm struct {
	form, window uint32
	status       span.Status
}

// formState is what a Log knows of a form and status in one window. It fills one cache line.
type formState struct {
	spans, number, service uint32 // the number is its slot's
	keys, variables        uint32 // where they begin, and how many
	// A bit for each of the first variables: its key is known to be named; its digests are known not to be wanted.
	named, quiet uint32
	namings      uint32 // its service's, when quiet was set

	// What it last had.
	trace    uint32
	caller   Caller
	resource span.Value
	numbered [remembered]span.Value
	window   uint32 // its low bits
}

// known is what a Log has said and seen of a value.
type known struct {
	slots             uint64 // a bit for each that has its definition
	key               uint32 // of a pair; see keySet
	traces, lastTrace uint8
}

// slot is what has not been taken yet.
type slot struct {
	definitions, records []byte
	counts               []uint32  // one for each form; Flush fills them in
	sent                 allowance // of all its chunks
}

type logService struct {
	hash    uint64
	bytes   int64
	trace   uint32
	namings uint32 // how many of its opaque keys have come to be named
	slot    uint8
	stopped bool
	opaque  []opaqueKey
	named   *keySet // those with a recurring value
}

// NewLog returns a Log that puts a service in the slot of its hash modulo slots, which are 64 at most. Near its limit
// in bytes, it leaves out the further spans of the services that took most, and they are flagged.
func NewLog(slots int, limit int64) *Log { return newLog(slots, limit, new(logMemory)) }

func newLog(slots int, limit int64, m *logMemory) *Log {
	m.reset()
	return &Log{limit: limit, slots: make([]slot, slots), byHash: map[uint64]uint32{}, wasNamed: map[uint64]*keySet{}, logMemory: m}
}

func (m *logMemory) reset() {
	for status := range m.forms {
		m.forms[status] = m.forms[status][:0]
	}
	if m.parked = nil; len(m.known) > 0 {
		clear(m.aliases[:])
	}
	m.keys, m.known = m.keys[:0], m.known[:0]
	for _, how := range []int{span.ByDigest, span.ByNumber, span.BySize} {
		m.aliases[how] = 1<<64 - 1
	}
}

// Next returns an empty Log for the next window. After it, l only takes Flush and Take.
func (l *Log) Next() *Log {
	l.Flush()
	next := newLog(len(l.slots), l.limit, l.logMemory)
	for i := range l.services {
		next.wasNamed[l.services[i].hash] = l.services[i].named
	}
	l.logMemory = nil
	return next
}

// Bytes is what the Log has made in all.
func (l *Log) Bytes() int64 { return l.bytes }

// SetLimit replaces the limit that NewLog was given.
func (l *Log) SetLimit(bytes int64) { l.limit = bytes }

// LimitSlots has the Log leave out the further spans of a service, too, when it has its part of so many bytes in its slot.
func (l *Log) LimitSlots(bytes int64) {
	for i := range l.slots {
		l.slots[i].sent.limit = bytes
	}
}

// Used is how many values have been defined.
func (l *Log) Used() int { return int(l.used) }

// Pending is about how many bytes Take would return.
func (l *Log) Pending(slot int) int {
	return len(l.slots[slot].definitions) + len(l.slots[slot].records)
}

// Flush must come before each slot's last Take. It says how many spans each form has had, and forgets the forms and values.
func (l *Log) Flush() {
	if l.logMemory == nil {
		return
	}
	for _, forms := range l.forms {
		for i := range forms {
			if f := &forms[i]; f.spans > 0 {
				l.slots[l.services[f.service].slot].counts[f.number] = f.spans
			}
		}
	}
	for _, f := range l.parked {
		l.slots[l.services[f.service].slot].counts[f.number] = f.spans
	}
	for i := range l.slots {
		if s := &l.slots[i]; len(s.counts) > 0 {
			body := s.begin(tagCounts)
			for _, n := range s.counts {
				body = binary.AppendUvarint(body, uint64(n))
			}
			l.bytes, s.counts = l.bytes+int64(s.end(body)), s.counts[:0]
		}
	}
	l.reset()
}

// Take removes and returns what a slot has gained since the last call, in parts that make one chunk.
// They are valid until the next Add. The owner needs all of a slot's chunks, in order.
func (l *Log) Take(slot int) (parts [][]byte) {
	s := &l.slots[slot]
	if l.Pending(slot) > 0 {
		parts = [][]byte{binary.AppendUvarint(nil, uint64(len(s.definitions))), s.definitions, s.records, make([]byte, padding)}
	}
	s.definitions, s.records = s.definitions[:0], s.records[:0]
	return parts
}

// padding ends a chunk, so that any field can be read as a word.
const padding = 16

// Begin must come before the traces of a batch are added. nodes has one for each of its spans.
// It loads what they will need in short loops, in which the cache misses overlap.
func (l *Log) Begin(b *span.Batch, nodes []Node) {
	if l.epoch != b.Epoch {
		l.Flush()
		l.epoch = b.Epoch
	}
	l.known = reuse.Extend(l.known, b.Values())
	var sum uint32
	for i := range nodes {
		sp := &b.Spans[i]
		forms := &l.forms[nodes[i].Status]
		if int(sp.Form) >= len(*forms) {
			*forms = reuse.Extend(*forms, int(sp.Form)+1)
		}
		sum += (*forms)[sp.Form].spans + uint32(l.known[b.Variables[sp.First].Value().Number()].slots)
	}
	for i := range nodes {
		if f := &l.forms[nodes[i].Status][b.Spans[i].Form]; int(f.service) < len(l.services) {
			sum += l.services[f.service].trace
		}
	}
	l.touched = sum
}

// Add adds the spans of one trace, in any order. id is a hash of the trace's.
func (l *Log) Add(b *span.Batch, id uint64, spans []span.Skeleton, nodes []Node) {
	l.trace, l.id = l.trace+1, id
	for i := range nodes {
		n, sp := &nodes[i], &spans[i]
		f := &l.forms[n.Status][sp.Form]
		if f.window != uint32(n.Window) && f.spans > 0 {
			l.changeWindow(f, parkedForm{sp.Form, uint32(n.Window), n.Status})
		}
		if f.spans > 0 && l.takes(&l.services[f.service]) || f.spans == 0 && l.open(b, f, sp, n) {
			l.add(b, f, b.Variables[sp.First:][:1+f.variables], n)
		}
	}
}

// changeWindow puts a form's state aside, and takes up the one that it has in another window. That is empty if it has none yet.
func (l *Log) changeWindow(f *formState, to parkedForm) {
	if l.parked == nil {
		l.parked = map[parkedForm]formState{}
	}
	l.parked[parkedForm{to.form, f.window, to.status}], *f = *f, l.parked[to]
	delete(l.parked, to)
}

// add appends a span's record, given its resource and variables.
func (l *Log) add(b *span.Batch, f *formState, variables []span.Variable, n *Node) {
	s, resource := &l.services[f.service], variables[0].Value()
	to, variables := &l.slots[s.slot], variables[1:]
	to.records = reuse.Reserve(to.records, 32+(1+digestBytes)*len(variables)) // as if each had a digest
	rec := to.records[len(to.records):cap(to.records)]

	l.define(b, s, resource)
	otherCaller, otherResource := bit(f.caller != n.Caller), bit(f.resource != resource)
	head := int(n.Bucket>>(hist.FineScale-scale)) | bit(f.trace != l.trace)*newTraceOfRow | bit(s.trace != l.trace)*newTraceOfService |
		otherCaller*newCaller | otherResource*newResource
	f.spans, f.trace, s.trace, f.caller, f.resource = f.spans+1, l.trace, l.trace, n.Caller, resource
	at := putUvarint(rec, f.number)
	binary.LittleEndian.PutUint64(rec[at:], uint64(head)|uint64(n.Caller)<<16)
	at += 2 + 4*otherCaller
	binary.LittleEndian.PutUint32(rec[at:], resource.Number())
	at += 3 * otherResource

	if f.namings != s.namings { // a digest may be wanted that was not
		f.namings, f.quiet = s.namings, 0
	}
	for from := 0; from < len(variables); from += 8 {
		some := variables[from:min(from+8, len(variables))]
		word, slots, blank := bytesOf(some, &l.aliases)
		if slots>>(s.slot&63)&1 == 0 {
			l.defineAliases(b, s, some)
		}
		bytes := rec[at:][:8]
		binary.LittleEndian.PutUint64(bytes, word)
		at += len(some)
		opaque, long := highBits(^(word&^highs + ^highs | word)), highBits(word)
		watched := ^(blank | opaque&uint8(f.quiet>>from) | ^opaque&uint8(f.named>>from))
		for todo := uint(watched|long) & (1<<len(some) - 1); todo != 0; todo &= todo - 1 {
			i := bits.TrailingZeros(todo)
			v, last, how := some[i], &f.numbered[i%remembered], byte(0)
			if watched>>i&1 == 1 {
				how = l.watch(b, f, from+i, v)
			}
			switch {
			case how != 0:
				binary.LittleEndian.PutUint64(rec[at:], b.Digest(v))
				bytes[i], at = how, at+digestBytes
			case byte(v) == span.BySize:
				binary.LittleEndian.PutUint16(rec[at:], v.Size())
				at += 2
			case byte(v) != span.ByNumber:
			case *last == v.Value():
				bytes[i] = asBefore
			default:
				l.define(b, s, v.Value())
				binary.LittleEndian.PutUint32(rec[at:], v.Value().Number())
				*last, at = v.Value(), at+3
			}
		}
	}
	to.records = to.records[:len(to.records)+at]
	l.charge(s, at)
}

// highs has the high bit of each byte.
const highs uint64 = 0x8080808080808080

// highBits returns the high bit of each of a word's bytes.
func highBits(word uint64) uint8 { return uint8(word & highs * 0x02040810204081 >> 56) }

// bytesOf returns the bytes of up to eight variables, a bit for each slot that has all their aliases, and for each variable without even a digest.
func bytesOf(variables []span.Variable, aliases *[1 << 16]uint64) (word, slots uint64, blank uint8) {
	slots = 1<<64 - 1
	for i := len(variables) - 1; i >= 0; i-- {
		v := variables[i]
		word, slots, blank = word<<8|uint64(byte(v)), slots&aliases[v.Alias()], 2*blank+uint8(bit(v == 0))
	}
	return word, slots, blank
}

// putUvarint is binary.PutUvarint without branches on the length, which no CPU can guess. It needs room for 8 bytes.
func putUvarint(dst []byte, x uint32) int {
	v, size := uint64(x), (bits.Len32(x|1)+6)/7
	v = v&0x7f | v<<1&0x7f00 | v<<2&0x7f0000 | v<<3&0x7f000000 | v<<4&0x7f00000000
	binary.LittleEndian.PutUint64(dst, v|0x80808080>>((40-8*size)&63))
	return size
}

// takes reports whether a service has not yet had its share of memory.
func (l *Log) takes(s *logService) bool {
	if !s.stopped && (s.bytes > l.limit-l.bytes || l.slots[s.slot].sent.left(s.bytes) < 0) {
		l.stop(s)
	}
	return !s.stopped
}

func (l *Log) stop(s *logService) {
	s.stopped = true
	to := &l.slots[s.slot]
	l.charge(s, to.end(binary.LittleEndian.AppendUint64(to.begin(tagStop), s.hash)))
}

// open defines a form and status in a window, unless its service has stopped.
func (l *Log) open(b *span.Batch, f *formState, sp *span.Skeleton, n *Node) bool {
	service, ok := l.byHash[n.Service]
	if !ok {
		service = uint32(len(l.services))
		l.byHash[n.Service] = service
		l.services = append(l.services, logService{hash: n.Service, slot: uint8(n.Service % uint64(len(l.slots))), named: new(keySet)})
	}
	s, form := &l.services[service], b.Form(sp.Form)
	if !l.takes(s) {
		return false
	}
	to := &l.slots[s.slot]
	*f = formState{number: uint32(len(to.counts)), service: service, keys: uint32(len(l.keys)), window: uint32(n.Window)}
	for _, v := range form {
		if l.define(b, s, v); v.Opaque() {
			l.keys = append(l.keys, l.known[v.Number()].key)
			f.named, f.variables = f.named|uint32(bit(s.named.has(l.known[v.Number()].key)))<<f.variables, f.variables+1
		} else if key := l.known[v.Number()].key; !s.named.has(key) {
			s.name(key)
		}
	}
	body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(to.begin(tagForm), n.Service), n.Row)
	body = append(binary.LittleEndian.AppendUint64(body, uint64(n.Window)), byte(n.Status))
	for _, v := range form {
		body = binary.AppendUvarint(body, uint64(v))
	}
	to.counts = append(to.counts, 0)
	l.charge(s, to.end(body)+int(unsafe.Sizeof(*f))+4*int(f.variables))
	return true
}

// define tells a service's slot what a value's code stands for, unless it knows.
func (l *Log) define(b *span.Batch, s *logService, v span.Value) {
	if l.known[v.Number()].slots>>(s.slot&63)&1 == 0 {
		l.spell(b, s, v)
	}
}

func (l *Log) spell(b *span.Batch, s *logService, v span.Value) {
	k, to := &l.known[v.Number()], &l.slots[s.slot]
	l.used, k.slots = l.used+uint32(bit(k.slots == 0)), k.slots|1<<s.slot
	if p := b.Pair(v); p != nil {
		body := append(binary.LittleEndian.AppendUint32(to.begin(tagValue), v.Number()), 0)
		if k.key = uint32(p.KeyHash); p.Opaque {
			body[len(body)-1] = b.KeyNumber(p)
		}
		l.charge(s, to.end(appendWord(body, p)))
		return
	}
	r := b.Resource(v)
	body := append(binary.LittleEndian.AppendUint32(to.begin(tagResource), v.Number()), byte(bit(r.Short)))
	for _, p := range r.Attrs {
		body = codec.EndSized(appendWord(codec.BeginSized(body), p), len(body)+1)
	}
	l.charge(s, to.end(body))
}

func (l *Log) defineAliases(b *span.Batch, s *logService, variables []span.Variable) {
	for _, v := range variables {
		if slots, to := &l.aliases[v.Alias()], &l.slots[s.slot]; *slots>>s.slot&1 == 0 {
			p := b.Pair(v.Value())
			*slots, l.known[v.Value().Number()].key = *slots|1<<s.slot, uint32(p.KeyHash)
			l.charge(s, to.end(appendWord(binary.LittleEndian.AppendUint16(to.begin(tagAlias), v.Alias()), p)))
		}
	}
}

// begin returns a slot's definitions with the start of another, for its body to be appended to.
func (s *slot) begin(tag byte) []byte {
	return codec.BeginSized(append(reuse.Reserve(s.definitions, 256), tag))
}

// end takes what begin's result has become, and returns the definition's size.
func (s *slot) end(all []byte) int {
	before := len(s.definitions)
	s.definitions = codec.EndSized(all, before+2)
	return len(s.definitions) - before
}

func (l *Log) charge(s *logService, bytes int) {
	l.slots[s.slot].sent.take(&s.bytes, int64(bytes))
	l.bytes += int64(bytes)
}
