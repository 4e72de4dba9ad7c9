package values

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Node is what the model knows of one span of a linked trace, beside its skeleton.
type Node struct {
	Service, Row uint64 // hashes, after any folding
	Window       int64  // as a number of windows since 1970
	Caller       Caller
	Number       uint32 // the row's, on this shard; small
	Bucket       uint16 // fine
	Status       span.Status
	Moment       Moment
}

// The tags that begin a chunk's definitions.
const (
	tagValue    = iota // a code, the KeyNumber of an opaque one, and its word
	tagResource        // a code, whether the resource is Short, and its words
	tagAlias           // an alias and its word
	tagForm            // service, row, window, status and attributes, which take the next number
	tagStop            // a service whose further spans are left out
	tagCounts          // each form's spans. Then codes, aliases and forms start anew
	tagUnshared        // a service with spans whose shared values no tree keeps
	tagDoubtful        // keys that may go with the trace, though the shard cannot tell
)

// A span's head is its duration's bucket, these bits, and in its third byte its Moment.
const (
	newTraceOfRow = 1 << (10 + iota)
	newTraceOfService
	newCaller
	newResource
)

func momentIn(head uint32) Moment { return Moment(head >> 16 % maxMoments) }

// A variable's byte may also be one of these.
const (
	withDigest          = span.ByText + 1 + iota // its digest follows
	asBefore                                     // the last that its form had by number, among those that are equal modulo remembered
	withUnsampledDigest                          // as withDigest, but this use is no evidence that the key's values recur
	withEarlierText                              // and the next few: one of the slot's last texts, by its number modulo remembered
)

const remembered, digestBytes = 4, 8

// Log is one shard's values of one window. It counts nothing: each span becomes a record in its slot's
// chunks, with a byte for each variable of its form. A value's code is its number in the catalog.
// It is not safe for concurrent use.
type Log struct {
	// Shared, if set, reports whether trees keep the values of a key, given the low bits of its hash.
	Shared func(key uint32) bool
	// Doubtful, if set, appends the keys of which trees keep only guesses.
	Doubtful func([]shared.Key) []shared.Key

	id           uint64 // the hash of the trace at hand
	limit, bytes int64
	slots        []slot
	services     []logService
	byHash       reuse.Numbers // of services, plus one
	trace, used  uint32
	epoch        uint64             // of the catalog
	wasNamed     map[uint64]*keySet // by service: named in the last window
	warming      []uint32           // scratch, for prefetches

	*logMemory
}

// logMemory is what one window's Log value sets to the next.
type logMemory struct {
	forms [span.StatusError + 1][]formState // by status and the catalog's number
	// parked has the states of the forms that have had spans in several windows, but for the last of those.
	parked  map[parkedForm]formState
	keys    []uint32        // of their variables. Most forms share a list with many others, so it stays in the cache
	lists   reuse.Numbers   // by a hash of such a list: where it begins, plus one
	known   []known         // by code
	aliases [1 << 16]uint64 // a bit for each slot that has the definition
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
	numbered [remembered]span.Value
	window   uint32 // its low bits
	spelled  uint32 // the number as a varint, lowest byte first
}

// known is what a Log has said and seen of a value.
type known struct {
	slots             uint64 // a bit for each that has its definition
	key               uint32 // of a pair; see keySet
	traces, lastTrace uint8
}

// slot is what has not been taken yet.
type slot struct {
	forms, records []byte                 // a form's number for each record
	resource       span.Value             // of the last record
	texts          [remembered]span.Value // the last that were spelled
	spelled        uint32                 // how many were
	definitions    []byte
	counts         []uint32  // one for each form; Flush fills them in
	sent           allowance // of all its chunks
}

type logService struct {
	hash              uint64
	bytes             int64
	trace             uint32
	namings           uint32 // how many of its opaque keys have come to be named
	slot              uint8
	stopped, unshared bool
	opaque            []opaqueKey
	named             *keySet // those with a recurring value
}

// NewLog returns a Log that puts a service in the slot of its hash modulo slots, which are 64 at most. Near its limit
// in bytes, it leaves out the further spans of the services that took most, and they are flagged.
func NewLog(slots int, limit int64) *Log { return newLog(slots, limit, new(logMemory)) }

func newLog(slots int, limit int64, m *logMemory) *Log {
	m.reset()
	l := &Log{limit: limit, slots: make([]slot, slots), wasNamed: map[uint64]*keySet{}, logMemory: m}
	l.byHash.Reset(0)
	return l
}

func (m *logMemory) reset() {
	for status := range m.forms {
		m.forms[status] = m.forms[status][:0]
	}
	if m.parked = nil; len(m.known) > 0 {
		clear(m.aliases[:])
	}
	m.keys, m.known = m.keys[:0], m.known[:0]
	m.lists.Reset(0)
	for _, how := range []int{span.ByDigest, span.ByNumber, span.BySize, span.ByText} {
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

// Recycle gives an empty Log the buffers of one whose last chunks were taken.
func (l *Log) Recycle(done *Log) {
	for i, old := range done.slots {
		s := &l.slots[i]
		s.forms, s.records, s.definitions = reuse.Buffer(old.forms), reuse.Buffer(old.records), reuse.Buffer(old.definitions)
	}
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
	return len(l.slots[slot].definitions) + len(l.slots[slot].forms) + len(l.slots[slot].records)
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
	var doubtful []byte
	if l.Doubtful != nil {
		for _, key := range l.Doubtful(nil) {
			doubtful = binary.LittleEndian.AppendUint32(doubtful, uint32(key))
		}
	}
	for i := range l.slots {
		if s := &l.slots[i]; len(s.counts) > 0 {
			if len(doubtful) > 0 {
				l.bytes += int64(s.end(append(s.begin(tagDoubtful), doubtful...)))
			}
			body := s.begin(tagCounts)
			for _, n := range s.counts {
				body = binary.AppendUvarint(body, uint64(n))
			}
			l.bytes, s.counts = l.bytes+int64(s.end(body)), s.counts[:0]
			s.resource, s.texts, s.spelled = 0, [remembered]span.Value{}, 0
		}
	}
	l.reset()
}

// Take removes and returns what a slot has gained since the last call, in parts that make one chunk.
// They are valid until the next Add. The owner needs all of a slot's chunks, in order.
func (l *Log) Take(slot int) (parts [][]byte) {
	s := &l.slots[slot]
	if l.Pending(slot) > 0 {
		parts = [][]byte{binary.AppendUvarint(nil, uint64(len(s.definitions))), s.definitions,
			binary.AppendUvarint(nil, uint64(len(s.forms))), s.forms, s.records, make([]byte, padding)}
	}
	s.definitions, s.forms, s.records = s.definitions[:0], s.forms[:0], s.records[:0]
	return parts
}

// padding ends a chunk, so that any field can be read as a word.
const padding = 16

// Prefetch begins to load what Begin and Add will need for a batch, given the numbers of its resources.
func (l *Log) Prefetch(b *span.Batch, resources []uint32) {
	for i := range b.Spans {
		prefetch.At(l.forms[min(b.Spans[i].Status, span.StatusError)], int(b.Spans[i].Form))
	}
	prefetch.Each(l.known, resources)
}

// Begin must come before the traces of a batch are added. nodes has one for each of its spans.
func (l *Log) Begin(b *span.Batch, nodes []Node) {
	if l.epoch != b.Epoch {
		l.Flush()
		l.epoch = b.Epoch
	}
	l.known = reuse.Extend(l.known, b.Values())
	var room [32]span.Form
	fresh := room[:0] // those that open will read
	l.warming = reuse.Resize(l.warming, len(nodes))
	services, n, last := l.warming, 0, uint32(0)
	for i := range nodes {
		forms, form := &l.forms[nodes[i].Status], int(b.Spans[i].Form)
		if form >= len(*forms) {
			*forms = reuse.Extend(*forms, form+1)
		}
		f := &(*forms)[form]
		services[n], n, last = f.service, n+bit(f.service != last), f.service
		if f.spans == 0 && len(fresh) < len(room) {
			fresh = append(fresh, b.Form(uint32(form)))
			l.byHash.Prefetch(nodes[i].Service)
		}
	}
	prefetch.Each(l.services, services[:n])
	for _, form := range fresh {
		prefetch.At(form, 0)
		prefetch.At(form, len(form)-1)
	}
	for _, service := range services[:n] {
		if int(service) < len(l.services) {
			prefetch.At(l.services[service].opaque, 0)
			prefetch.At(l.services[service].opaque, 1)
		}
	}
	for _, form := range fresh {
		for _, v := range form {
			prefetch.At(l.known, int(v.Number()))
			b.PrefetchValue(v)
		}
	}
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

// Unshare notes that no tree keeps the shared values of some span that was added of a service.
func (l *Log) Unshare(service uint64) {
	if at := int(l.byHash.Find(service)) - 1; at >= 0 && !l.services[at].unshared {
		s, to := &l.services[at], &l.slots[l.services[at].slot]
		s.unshared = true
		l.charge(s, to.end(binary.LittleEndian.AppendUint64(to.begin(tagUnshared), service)))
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
	s := &l.services[f.service]
	to, resource := &l.slots[s.slot], variables[0].Value()
	if most := 32 + (2+span.MaxSpelledBytes)*len(variables); cap(to.records)-len(to.records) < most || cap(to.forms)-len(to.forms) < 4 { // as if each had a text
		to.records, to.forms = reuse.Reserve(to.records, most), reuse.Reserve(to.forms, 4)
	}
	if !l.defined(s, resource) {
		l.spell(b, s, resource)
	}
	if f.namings != s.namings { // a digest may be wanted that was not
		f.namings, f.quiet = s.namings, 0
	}
	before := len(to.records) + len(to.forms)
	to.addHead(f, s, n, resource, l.trace)
	prefetch.At(to.records, len(to.records)+3*prefetch.LineBytes)
	for from := 1; from < len(variables); from += 8 {
		some := variables[from:min(from+8, len(variables))]
		word, slots := bytesOf(some, &l.aliases)
		if slots>>(s.slot&63)&1 == 0 {
			l.defineAliases(b, s, some)
		}
		at := len(to.records)
		binary.LittleEndian.PutUint64(to.records[at:at+8], word)
		to.records = to.records[:at+len(some)]
		opaque, long := highBits(^(word&^highs + ^highs | word)), highBits(word)
		watched := ^(opaque&uint8(f.quiet>>uint(from-1)) | ^opaque&uint8(f.named>>uint(from-1)))
		for todo := uint(watched|long) & (1<<(len(some)&15) - 1); todo != 0; todo &= todo - 1 {
			i := bits.TrailingZeros(todo) & 7
			var how byte
			if watched>>i&1 == 1 {
				how = l.watch(b, f, s, from-1+i, some[i])
			}
			switch v := some[i]; {
			case how != 0:
				to.records[at+i] = how
				to.put(b.Digest(v), digestBytes)
			case byte(v) == span.BySize:
				to.put(uint64(v.Size()), 2)
			case byte(v) < span.ByNumber:
			case byte(v) == span.ByText:
				to.addText(b, v.Value(), at+i)
			case f.numbered[i%remembered] == v.Value():
				to.records[at+i] = asBefore
			default:
				l.define(b, s, v.Value())
				to.put(uint64(v.Value().Number()), 3)
				f.numbered[i%remembered] = v.Value()
			}
		}
	}
	bytes := int64(len(to.records) + len(to.forms) - before)
	to.sent.take(&s.bytes, bytes)
	l.bytes += bytes
}

// addHead appends a record's form, and what comes before its variables. The slot must have room for those.
func (s *slot) addHead(f *formState, service *logService, n *Node, resource span.Value, trace uint32) {
	forms := len(s.forms)
	binary.LittleEndian.PutUint32(s.forms[forms:forms+4], f.spelled)
	s.forms = s.forms[:forms+(bits.Len32(f.spelled|1)+7)/8]

	otherCaller, otherResource := bit(f.caller != n.Caller), bit(s.resource != resource)
	head := int(n.Bucket>>(hist.FineScale-scale)) | bit(f.trace != trace)*newTraceOfRow | bit(service.trace != trace)*newTraceOfService |
		otherCaller*newCaller | otherResource*newResource | int(n.Moment)<<16
	f.spans, f.trace, service.trace, f.caller, s.resource = f.spans+1, trace, trace, n.Caller, resource
	at := len(s.records)
	rec := (*[16]byte)(s.records[at : at+16])
	binary.LittleEndian.PutUint64(rec[:], uint64(head)|uint64(n.Caller)<<24)
	binary.LittleEndian.PutUint32(rec[3+4*otherCaller&4:], resource.Number())
	s.records = s.records[:at+3+4*otherCaller+3*otherResource]
}

// put appends so many low bytes of a word to the records, which must have room for all eight.
func (s *slot) put(word uint64, bytes int) {
	at := len(s.records)
	binary.LittleEndian.PutUint64(s.records[at:at+8], word)
	s.records = s.records[:at+bytes]
}

// addText spells a value, given the place of its variable's byte in the records. If it is among the last texts, that byte says which.
func (s *slot) addText(b *span.Batch, v span.Value, place int) {
	if earlier := slices.Index(s.texts[:], v); earlier >= 0 {
		s.records[place] = withEarlierText + byte(earlier)
		return
	}
	at := len(s.records)
	s.records = b.AppendSpelled(s.records[:at+1], v)
	s.records[at] = byte(len(s.records) - at - 1)
	s.texts[s.spelled%remembered], s.spelled = v, s.spelled+1
}

// highs has the high bit of each byte.
const highs uint64 = 0x8080808080808080

// highBits returns the high bit of each of a word's bytes.
func highBits(word uint64) uint8 { return uint8(word & highs * 0x02040810204081 >> 56) }

// bytesOf returns the bytes of up to eight variables, and a bit for each slot that has all their aliases.
// Inlined, its loop would keep those in memory.
//
//go:noinline
func bytesOf(variables []span.Variable, aliases *[1 << 16]uint64) (word, slots uint64) {
	slots = 1<<64 - 1
	for i := len(variables) - 1; i >= 0; i-- {
		v := variables[i]
		word, slots = word<<8|uint64(byte(v)), slots&aliases[v.Alias()]
	}
	return word, slots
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
	service := l.byHash.Add(n.Service, uint32(len(l.services))+1) - 1
	if int(service) == len(l.services) {
		l.services = append(l.services, logService{hash: n.Service, slot: uint8(n.Service % uint64(len(l.slots))), named: new(keySet)})
	}
	s, form := &l.services[service], b.Form(sp.Form)
	if !l.takes(s) {
		return false
	}
	to := &l.slots[s.slot]
	*f = formState{number: uint32(len(to.counts)), service: service, keys: uint32(len(l.keys)), window: uint32(n.Window)}
	var varint [binary.MaxVarintLen32]byte // no window has the memory for a number that needs the last
	binary.PutUvarint(varint[:], uint64(f.number))
	f.spelled = binary.LittleEndian.Uint32(varint[:])
	var hash uint64
	for _, v := range form {
		if l.define(b, s, v); v.Opaque() {
			l.keys, hash = append(l.keys, l.known[v.Number()].key), stitch.Mix(hash+uint64(v))
			f.named, f.variables = f.named|uint32(bit(s.named.has(l.known[v.Number()].key)))<<f.variables, f.variables+1
		} else if key := l.known[v.Number()].key; !s.named.has(key) {
			s.name(key)
		}
	}
	l.keys, f.keys = reuse.ShareTail(l.keys, int(f.keys), hash, &l.lists)
	body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(to.begin(tagForm), n.Service), n.Row)
	body = append(binary.LittleEndian.AppendUint64(body, uint64(n.Window)), byte(n.Status))
	for _, v := range form {
		body = binary.AppendUvarint(body, uint64(v)<<1|uint64(bit(l.Shared != nil && l.Shared(l.known[v.Number()].key))))
	}
	to.counts = append(to.counts, 0)
	l.charge(s, to.end(body)+int(unsafe.Sizeof(*f))+4*int(f.variables))
	return true
}

// define tells a service's slot what a value's code stands for, unless it knows.
func (l *Log) define(b *span.Batch, s *logService, v span.Value) {
	if !l.defined(s, v) {
		l.spell(b, s, v)
	}
}

func (l *Log) defined(s *logService, v span.Value) bool {
	return l.known[v.Number()].slots>>(s.slot&63)&1 != 0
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
