package values

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// Node is what the model knows of one span of a linked trace, beside its skeleton.
type Node struct {
	Service, Row uint64 // hashes, after any folding
	Caller       Caller
	Number       uint32 // the row's, on this shard; small
	Bucket       uint16 // fine
	Status       span.Status
}

// The tags that begin records.
const (
	tagValue    = iota // a code and its word
	tagResource        // a code, whether the resource is Short, and its words
	tagForm            // service, row, status and attributes, which take the next tag
	tagDigest          // of a variable in a form's next page
	tagStop            // a service whose further spans are left out
	tagRenew           // codes and forms start anew
	tagPadding         // ends a chunk
	firstFormTag
)

// A span's head is its duration's bucket and these bits.
const (
	newTraceOfRow = 1 << (10 + iota)
	newTraceOfService
)

// The columns of a page. One for each variable follows.
const (
	pageHead = iota
	pageCaller
	pageResource
	pageVariables
)

// A page is written out at pageSpans, or sooner if that would be over pageCells.
const pageSpans, pageCells = 32, 1024

const (
	maxAttrs = span.MaxAttrs
	// sampledTraces is how many digests of a key tell whether it has more than gatedValues values.
	sampledTraces = 255
	// A value that comes by name in so many traces may be kept. Fewer are first sightings of ids.
	recurringTraces = 8
)

// Log is one shard's values of one window. It counts nothing. The spans of each form and status
// fill a page, which then goes to its slot's chunks as columns of codes. A value's code is its number in the catalog.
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
	pages   [span.StatusError + 1][]page // by status and form
	cells   []uint32                     // of pages, span by span
	defined []uint64                     // by code: a bit for each slot that has its definition
	known   []known                      // by code
	touched uint32                       // keeps loads from being optimized away
}

// page is the spans of a form and status that are not written out yet.
type page struct {
	at          uint32 // in cells. One span before it has the keys of its variables
	spans, room uint8
	width       uint16
	service     uint32
	tag         uint32 // 0 before its first span
	trace       uint32 // the last that it had
	// A bit for each of the first variables: its key is known to be named; its digests are known not to be wanted.
	named, quiet uint32
	namings      uint32 // its service's, when quiet was set
}

// known is what a Log has seen of a pair.
type known struct {
	key               uint32 // see keySet
	traces, lastTrace uint8
}

// keySet is a set of keys by some bits of their hashes. It may seem to hold others too.
type keySet [keySetBits / 64]uint64

const keySetBits = 1024

func (s *keySet) has(key uint32) bool { return s[key/64%16]>>(key%64)&1 != 0 }

func (s *keySet) add(key uint32) { s[key/64%16] |= 1 << (key % 64) }

// slot is what has not been taken yet.
type slot struct {
	records []byte
	forms   uint32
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

// opaqueKey is a key of which intake left out some values. A digest is logged only if the
// owner can use it: to count a value with its named uses, or as one of a sample.
type opaqueKey struct {
	traces   uint32
	key      uint32
	wasNamed bool
	sampled  *[16]uint64 // a bit for each of those traces, by its id. One that comes in many pieces must not make its values seem to recur
}

// NewLog returns a Log that puts a service in the slot of its hash modulo slots, which are 64 at most. Near its limit
// in bytes, it leaves out the further spans of the services that took most, and they are flagged.
func NewLog(slots int, limit int64) *Log { return newLog(slots, limit, new(logMemory)) }

func newLog(slots int, limit int64, m *logMemory) *Log {
	m.reset()
	return &Log{limit: limit, slots: make([]slot, slots), byHash: map[uint64]uint32{}, wasNamed: map[uint64]*keySet{}, logMemory: m}
}

func (m *logMemory) reset() {
	for status := range m.pages {
		m.pages[status] = m.pages[status][:0]
	}
	m.cells, m.defined, m.known = append(m.cells[:0], 0), append(m.defined[:0], 1<<64-1), m.known[:0]
}

// Next returns an empty Log for the next window. After it, l only takes Flush and Take.
func (l *Log) Next() *Log {
	l.Flush()
	next := newLog(len(l.slots), l.limit, l.logMemory)
	for i := range l.services {
		next.wasNamed[l.services[i].hash] = l.services[i].named
	}
	l.logMemory = new(logMemory)
	return next
}

// Bytes is what the Log has made in all.
func (l *Log) Bytes() int64 { return l.bytes }

// SetLimit replaces the limit that NewLog was given.
func (l *Log) SetLimit(bytes int64) { l.limit = bytes }

// Used is how many values have been defined.
func (l *Log) Used() int { return int(l.used) }

// Pending is how many bytes Take would return.
func (l *Log) Pending(slot int) int { return len(l.slots[slot].records) }

// Flush writes out the pages that are not full. It must come before each slot's last Take.
func (l *Log) Flush() {
	for _, pages := range l.pages {
		for i := range pages {
			if pages[i].spans > 0 {
				l.write(&pages[i])
			}
		}
	}
}

// Take removes and returns what a slot has gained since the last call, which is valid until the next Add.
// The owner needs all of a slot's chunks, in order.
func (l *Log) Take(slot int) (chunk []byte) {
	s := &l.slots[slot]
	if len(s.records) == 0 {
		return nil
	}
	chunk = append(append(s.records, tagPadding, padding), make([]byte, padding)...)
	s.records = chunk[:0]
	return chunk
}

// Begin must come before the traces of a batch are added. nodes has one for each of its spans.
// It loads what they will need in short loops, in which the cache misses overlap.
func (l *Log) Begin(b *span.Batch, nodes []Node) {
	if l.epoch != b.Epoch {
		l.renew(b.Epoch)
	}
	l.defined, l.known = reuse.Extend(l.defined, b.Values()), reuse.Extend(l.known, b.Values())
	var sum uint32
	for i := range nodes {
		pages, form := &l.pages[nodes[i].Status], int(b.Spans[i].Form)
		if form >= len(*pages) {
			*pages = reuse.Extend(*pages, form+1)
		}
		sum += (*pages)[form].at
	}
	for i := range nodes {
		p := &l.pages[nodes[i].Status][b.Spans[i].Form]
		sum += l.cells[min(int(p.at)+int(p.spans+1)*int(p.width), len(l.cells)-1)]
	}
	for _, v := range b.Variables {
		sum += uint32(l.defined[v.Number()])
	}
	l.touched = sum
}

// renew lets go of all that has the numbers of an earlier catalog.
func (l *Log) renew(epoch uint64) {
	l.Flush()
	l.reset()
	l.epoch = epoch
	for i := range l.slots {
		if s := &l.slots[i]; s.forms > 0 {
			s.records, s.forms = append(s.records, tagRenew, 0), 0
		}
	}
}

// Add adds the spans of one trace, in any order. id is a hash of the trace's.
func (l *Log) Add(b *span.Batch, id uint64, spans []span.Skeleton, nodes []Node) {
	l.trace, l.id = l.trace+1, id
	for i := range nodes {
		n, sp := &nodes[i], &spans[i]
		p := &l.pages[n.Status][sp.Form]
		if p.tag == 0 && !l.open(b, p, sp, n) {
			continue
		}
		s := &l.services[p.service]
		if !l.takes(s) {
			continue
		}
		if p.spans == p.room {
			l.makeRoom(p)
		}
		cells := l.cells[int(p.at)+int(p.spans)*int(p.width):][:p.width]
		cells[pageCaller] = uint32(n.Caller)
		cells[pageHead] = uint32(int(n.Bucket>>(hist.FineScale-scale)) | bit(p.trace != l.trace)*newTraceOfRow | bit(s.trace != l.trace)*newTraceOfService)
		p.trace, s.trace = l.trace, l.trace
		variables := b.Variables[sp.First:][:p.width-pageResource]
		opaque, defined := copyCodes(cells[pageResource:], variables, l.defined)
		if defined>>(s.slot&63)&1 == 0 {
			for _, v := range variables {
				l.define(b, s, span.Value(v.Number()<<1))
			}
		}
		if p.namings != s.namings { // a digest may be wanted that was not
			p.namings, p.quiet = s.namings, 0
		}
		for watched := ^(opaque&p.quiet | ^opaque&p.named); watched != 0; watched &= watched - 1 {
			l.watch(b, p, sp, bits.TrailingZeros32(watched))
		}
		for variable := 32; variable < len(variables)-1; variable++ {
			l.watch(b, p, sp, variable)
		}
		p.spans++
	}
}

// copyCodes gives cells the codes of a resource and of the variables after it. It returns
// a bit for each of the first variables that is opaque, and for each slot that has all the codes.
func copyCodes(cells []uint32, variables []span.Variable, defined []uint64) (opaque uint32, slots uint64) {
	cells, slots = cells[:len(variables)], 1<<64-1
	var all uint64
	for i := len(variables) - 1; i >= 0; i-- {
		code := variables[i].Number()
		cells[i], all, slots = code, 2*all+uint64(variables[i]&1), slots&defined[code]
	}
	return uint32(all >> 1), slots
}

// takes reports whether a service has not yet had its share of memory.
func (l *Log) takes(s *logService) bool {
	if s.bytes > l.limit-l.bytes && !s.stopped {
		l.stop(s)
	}
	return !s.stopped
}

func (l *Log) stop(s *logService) {
	s.stopped = true
	l.end(s, binary.LittleEndian.AppendUint64(l.begin(s, tagStop), s.hash))
}

// open defines a form and status, unless its service has stopped.
func (l *Log) open(b *span.Batch, p *page, sp *span.Skeleton, n *Node) bool {
	service, ok := l.byHash[n.Service]
	if !ok {
		service = uint32(len(l.services))
		l.byHash[n.Service] = service
		l.services = append(l.services, logService{hash: n.Service, slot: uint8(n.Service % uint64(len(l.slots))), named: new(keySet)})
	}
	s, form, variables := &l.services[service], b.Form(sp.Form), 0
	if !l.takes(s) {
		return false
	}
	for _, v := range form {
		if l.define(b, s, v); v.Opaque() {
			variables++
		} else if key := l.known[v.Number()].key; !s.named.has(key) {
			s.name(key)
		}
	}
	body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(l.begin(s, tagForm), n.Service), n.Row)
	body = append(body, byte(n.Status))
	for _, v := range form {
		body = binary.AppendUvarint(body, uint64(v))
	}
	l.end(s, body)
	l.charge(s, int(unsafe.Sizeof(*p)))
	*p = page{width: uint16(pageVariables + variables), service: service, tag: firstFormTag + l.slots[s.slot].forms, named: ^uint32(0) << variables}
	l.slots[s.slot].forms++
	keys := l.allot(p, 2)[:pageVariables]
	for _, v := range form {
		if v.Opaque() {
			keys = append(keys, l.known[v.Number()].key)
		}
	}
	return true
}

// makeRoom moves a full page to more cells, or else writes it out.
func (l *Log) makeRoom(p *page) {
	width := int(p.width)
	room := min(4*int(p.room), pageSpans, max(pageCells/width, 4))
	if room == int(p.room) {
		l.write(p)
		return
	}
	was := l.cells[int(p.at)-width:][:int(1+p.spans)*width]
	copy(l.allot(p, room), was)
}

// allot gives a page new cells, and returns them with those of its keys.
func (l *Log) allot(p *page, room int) []uint32 {
	at, size := len(l.cells), (1+room)*int(p.width)
	l.cells = reuse.Reserve(l.cells, size)[:at+size]
	p.at, p.room = uint32(at+int(p.width)), uint8(room)
	l.charge(&l.services[p.service], 4*size)
	return l.cells[at:]
}

// write empties a page into a record.
func (l *Log) write(p *page) {
	s, width := &l.services[p.service], int(p.width)
	cells := l.cells[p.at:][:int(p.spans)*width]
	body := append(reuse.Reserve(l.begin(s, p.tag), 4*len(cells)+5*width+16), p.spans)
	for column := range width {
		body = appendColumn(body, cells[column:], width)
	}
	l.end(s, body)
	p.spans = 0
}

// watch looks at a variable of a span whose key may not be named yet, or whose digest may be wanted.
func (l *Log) watch(b *span.Batch, p *page, sp *span.Skeleton, variable int) {
	s, v := &l.services[p.service], b.Variables[int(sp.First)+1+variable]
	if !v.Opaque() {
		if k := &l.known[v.Number()]; s.named.has(k.key) {
			p.named |= 1 << variable
		} else if k.traces < recurringTraces {
			k.traces, k.lastTrace = k.traces+uint8(bit(k.lastTrace != uint8(l.trace))), uint8(l.trace)
		} else {
			s.name(k.key)
		}
		return
	}
	wanted, ever := l.wantsDigest(s, l.cells[int(p.at)-int(p.width)+pageVariables+variable])
	if !ever {
		p.quiet |= 1 << variable
	}
	if wanted && v.Digest() != 0 {
		body := binary.LittleEndian.AppendUint32(l.begin(s, tagDigest), p.tag)
		l.end(s, binary.LittleEndian.AppendUint64(body, v.Digest()<<16|uint64(variable)<<5|uint64(p.spans)))
	}
}

// name notes that a key has a recurring value.
func (s *logService) name(key uint32) {
	s.named.add(key)
	if slices.ContainsFunc(s.opaque, func(o opaqueKey) bool { return (o.key^key)%keySetBits == 0 }) {
		s.namings++
	}
}

// sample adds a trace to the sample, unless it seems to be there.
func (o *opaqueKey) sample(id uint64) bool {
	word, mask := &o.sampled[id>>60], uint64(1)<<(id%64)
	if *word&mask != 0 {
		return false
	}
	*word, o.traces = *word|mask, o.traces+1
	return true
}

// wantsDigest says whether this use of an opaque value needs its digest, and whether any may before its key is named.
func (l *Log) wantsDigest(s *logService, key uint32) (wanted, ever bool) {
	if s.named.has(key) {
		return true, true
	}
	for i := range s.opaque {
		if o := &s.opaque[i]; o.key == key {
			if o.wasNamed || o.traces == sampledTraces {
				return o.wasNamed, o.wasNamed
			}
			return o.sample(l.id), true
		}
	}
	const mostKeys = 32 // the others always have their digests
	if was := l.wasNamed[s.hash]; len(s.opaque) < mostKeys {
		s.opaque = append(s.opaque, opaqueKey{0, key, was != nil && was.has(key), new([16]uint64)})
		s.opaque[len(s.opaque)-1].sample(l.id)
	}
	return true, true
}

// define tells a service's slot what a value's code stands for, unless it knows.
func (l *Log) define(b *span.Batch, s *logService, v span.Value) {
	if l.defined[v.Number()]>>(s.slot&63)&1 == 0 {
		l.spell(b, s, v)
	}
}

func (l *Log) spell(b *span.Batch, s *logService, v span.Value) {
	code := v.Number()
	l.used += uint32(bit(l.defined[code] == 0))
	l.defined[code] |= 1 << s.slot
	if p := b.Pair(v); p != nil {
		l.known[code].key = uint32(p.KeyHash)
		l.end(s, appendWord(binary.LittleEndian.AppendUint32(l.begin(s, tagValue), code), p))
		return
	}
	r := b.Resource(v)
	body := append(binary.LittleEndian.AppendUint32(l.begin(s, tagResource), code), byte(bit(r.Short)))
	for _, p := range r.Attrs {
		body = codec.EndSized(appendWord(codec.BeginSized(body), p), len(body)+1)
	}
	l.end(s, body)
}

// begin returns a slot's records with the start of another, for its body to be appended to.
func (l *Log) begin(s *logService, tag uint32) []byte {
	return codec.BeginSized(binary.AppendUvarint(reuse.Reserve(l.slots[s.slot].records, 256), uint64(tag)))
}

func (l *Log) end(s *logService, all []byte) {
	to := &l.slots[s.slot]
	before := len(to.records)
	_, n := binary.Uvarint(all[before:])
	to.records = codec.EndSized(all, before+n+1)
	l.charge(s, len(to.records)-before)
}

func (l *Log) charge(s *logService, bytes int) {
	s.bytes += int64(bytes)
	l.bytes += int64(bytes)
}
