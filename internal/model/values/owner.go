package values

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/text"
	"tracefold/internal/span"
)

// Owner counts and encodes the services of one slot. The zero value is empty, and has no limit. It is not safe for concurrent use.
type Owner struct {
	// A service that passes its part of words keeps no values. One that passes its part of spans has the rest left out.
	words, spans allowance
	interned     int64 // the cost of all keys and values
	wordBytes    int64 // as in NewOwner
	shards       int64 // that were added
	mostScratch  int64 // of any service

	services map[uint64]*logged
	*memory
	byName     [2]map[string]*key  // of spans, and of resources
	doubtful   map[shared.Key]bool // see Log.Doubtful
	lastMoment Moment              // that any span has
	keys       []*key
	lastKey    *key             // that was parsed
	page       *strings.Builder // see keepWord
	maybe      []uint64         // a bit for each value's digest, by some of its bits, which spares most looks at byDigest
}

// NewOwner returns an empty Owner that takes about so much memory for keys and values, and four times that for spans. See shareRoom.
func NewOwner(wordBytes int64) Owner { return Owner{wordBytes: wordBytes} }

// memory is what one Owner value sets to the next.
type memory struct {
	reader   shardReader
	formList reuse.Slab[formOwner]
	attrs    reuse.Slab[attr]
	cells    reuse.Slab[uint32]
	digests  reuse.Slab[digested]
	values   []value // from 1
	// byDigest has each value under its hash's short digest, or if another has taken that, under its digest or the next number that is free.
	byDigest reuse.Numbers
}

var memories reuse.Pool[memory]

func (o *Owner) begin() {
	o.services, o.memory, o.byName = map[uint64]*logged{}, memories.Get(), [2]map[string]*key{{}, {}}
	o.values, o.doubtful = reuse.Zeroed(o.values, 1), map[shared.Key]bool{}
	o.formList.Reset()
	o.attrs.Reset()
	o.cells.Reset()
	o.digests.Reset()
	o.byDigest.Reset(1 << 13)
}

// Release empties the Owner. What it has counted stays valid.
func (o *Owner) Release() {
	if o.memory != nil {
		clear(o.values)
		o.reader.Owner = nil
		memories.Put(o.memory)
	}
	*o = Owner{}
}

// logged is what the shards logged of one service.
type logged struct {
	segments []*segment
	digests  [][]digested // in pages
	stopped  bool         // some spans are left out
	shed     bool         // all are
	unshared bool         // some are in no tree, or in one that lacks their shared values

	words, spans int64 // what it has of each allowance
	scratch      int64 // the part of spans that it needs only while it is counted
}

func (s *logged) addDigest(pages *reuse.Slab[digested], d digested) {
	last := len(s.digests) - 1
	if last < 0 || len(s.digests[last]) == cap(s.digests[last]) {
		const least, doublings = 8, 7
		last++
		s.digests = append(s.digests, pages.Take(least << min(last, doublings))[:0])
	}
	s.digests[last] = append(s.digests[last], d)
}

// value is a pair or a whole resource.
type value struct {
	hash              uint64
	word              string
	key               *key     // nil for a resource
	members           []uint32 // of a resource
	used              uint32   // its place among those of the service at hand
	typ               span.Type
	keyNumber         uint8 // of an opaque one, on the shard that was added last
	opaque, remainder bool  // see isRemainder
	short             bool  // of a resource
}

func (o *Owner) service(record []byte) *logged {
	hash := binary.LittleEndian.Uint64(record)
	if o.services[hash] == nil {
		o.services[hash] = &logged{}
	}
	return o.services[hash]
}

// place returns the place in o.values of a key's word, or of a resource's record, and whether it is new and must be filled in.
func (o *Owner) place(hash uint64, k *key, word []byte) (id uint32, fresh bool) {
	next := uint32(len(o.values))
	id = o.byDigest.Add(span.ShortDigest(hash), next)
	for under := span.Digest(hash); id != next && (o.values[id].key != k || o.values[id].word != string(word)); under++ {
		id = o.byDigest.Add(under, next)
	}
	if id == next {
		o.values = append(reuse.Reserve(o.values, 1), value{hash: hash, key: k, word: o.keepWord(word)})
		o.interned += valueCost + int64(len(word))
	}
	return id, id == next
}

// keepWord returns a copy of a word. It lies in one page with many others, so whatever outlives the Owner must clone it.
func (o *Owner) keepWord(word []byte) string {
	const pageBytes = 16 << 10
	if o.page == nil || o.page.Cap()-o.page.Len() < len(word) {
		o.page = new(strings.Builder)
		o.page.Grow(max(pageBytes, len(word)))
	}
	o.page.Write(word)
	return o.page.String()[o.page.Len()-len(word):]
}

// named returns the place in o.values of the value with a digest, or 0.
func (o *Owner) named(digest uint64) uint32 {
	short := span.ShortDigest(digest)
	if id := o.byDigest.Find(short); digest == short || span.Digest(o.values[id].hash) == digest {
		return id
	}
	return o.byDigest.Find(digest)
}

func (o *Owner) maybeOf(short uint64) (word *uint64, mask uint64) {
	return &o.maybe[short>>22&uint64(len(o.maybe)-1)], 1 << (short >> 16 % 64)
}

func (o *Owner) index() {
	o.maybe = make([]uint64, 1<<bits.Len(uint(len(o.values)/4)))
	for i := range o.values {
		word, mask := o.maybeOf(span.ShortDigest(o.values[i].hash))
		*word |= mask
	}
}

// parsedWord is what a word says, but for its text.
type parsedWord struct {
	hash              uint64
	key               *key
	typ               span.Type
	opaque, remainder bool
}

// hashOf returns that of one of the key's values. That of a span's named value is its pair's.
func (k *key) hashOf(typ span.Type, opaque bool, text []byte) uint64 {
	return span.PairHash(k.hash+uint64(bit(opaque)<<8|bit(k.resource)<<9), typ, text)
}

// parse sets p, unless a word is damaged, or its key is new and may not be added.
func (o *Owner) parse(p *parsedWord, word []byte, resource, addKey bool) bool {
	var number [8]byte
	name, typ, opaque, text, ok := splitWord(word, &number)
	if !ok {
		return false
	}
	k := o.lastKey
	if k == nil || k.name != string(name) || k.resource != resource {
		k = o.byName[bit(resource)][string(name)]
	}
	if k == nil {
		if !addKey {
			return false
		}
		k = &key{name: string(name), hash: xxh3.Hash(name), resource: resource, number: uint32(len(o.keys))}
		o.byName[bit(resource)][k.name], o.keys = k, append(o.keys, k)
		o.interned += keyCost
	}
	*p, o.lastKey = parsedWord{k.hashOf(typ, opaque, text), k, typ, opaque, opaque && len(text) == 0}, k
	return true
}

// intern returns the place of a word in o.values, or 0 if it is damaged.
func (o *Owner) intern(word []byte, resource bool) uint32 {
	var p parsedWord
	if !o.parse(&p, word, resource, true) {
		return 0
	}
	return o.internWord(&p, word)
}

// internWord is intern for a word that is parsed already.
func (o *Owner) internWord(p *parsedWord, word []byte) uint32 {
	id, fresh := o.place(p.hash, p.key, word)
	if v := &o.values[id]; fresh {
		v.typ, v.opaque, v.remainder = p.typ, p.opaque, p.remainder
		p.key.inSlot++
	}
	return id
}

func (o *Owner) internResource(record []byte) uint32 {
	id, fresh := o.place(xxh3.Hash(record), nil, record)
	if !fresh {
		return id
	}
	r := codec.NewReader(record)
	short, members := r.Byte() == 1, []uint32(nil)
	for r.Len() > 0 && r.Err() == nil {
		members = append(members, o.intern(r.Bytes(), true))
	}
	if r.Err() != nil || slices.Contains(members, 0) {
		return 0
	}
	o.interned += attrCost * int64(len(members))
	o.values[id].short, o.values[id].members = short, members
	return id
}

// Place is where the model has a row.
type Place struct {
	Row int // its number in its service, or -1. Folding gives many rows one number.
	Op  *span.Op
}

// Levels is the number of steps of coarsening. Level 0 is the default, and the last keeps no values.
const Levels = 5

// FirstFlagged is the first level that gives up something that a gate depends on.
const FirstFlagged = 2

// What a service's values may give up.
const (
	GaveUpCounts       = "attribute counts"
	GaveUpValues       = "attribute values"
	GaveUpDependencies = "attribute dependencies"
	GaveUpAll          = "attributes"
)

// Counted is one service's values at one level, encoded but for their words.
type Counted struct {
	GaveUp          []string // the service is flagged if this is not empty, at any level
	Values, Trimmed uint64   // the values counted, and those that became placeholders
	Callers         Services // those whose rows its values follow

	// Estimates by level, which are good for comparing levels and services.
	bytes, wordBytes [Levels]float64
	same             [Levels]bool
	words            []string // in the order of the table's pairs
	parts
}

// Serves reports whether what was counted at level 0 is also what a level would give.
func (c *Counted) Serves(level int) bool { return c.same[level] || c.Values == 0 }

// Count counts a service's values. It may be called again, for another level or other places.
// It does not tell apart the callers in the folded services, whose rows will have other hashes. After a panic the Owner is of no use.
func (o *Owner) Count(service uint64, level int, folded Services, place func(row uint64) Place) *Counted {
	s := o.services[service]
	if s == nil {
		return &Counted{}
	}
	if s.shed {
		return &Counted{GaveUp: []string{GaveUpAll}}
	}
	if o.maybe == nil {
		o.index()
	}
	b := &builder{Owner: o, scratch: scratches.Get(), policy: policies[min(level, len(policies)-1)], t: &Table{Layout: Layout{byWindow: true}}, folded: folded}
	b.resolve(s)
	b.begin()
	b.t.partial, b.unshared = s.stopped, s.unshared
	b.arrange(s.segments, place)
	b.survey()
	c := &Counted{}
	for _, k := range b.usedKeys {
		c.Values += k.uses
	}
	if level == Levels-1 {
		if c.Trimmed = c.Values; c.Values > 0 {
			c.GaveUp = []string{GaveUpAll}
		}
		b.end()
		return c
	}
	b.findCauses()
	b.number(c)
	if !b.count(o.words.left(s.words)) {
		b.end()
		return &Counted{GaveUp: []string{GaveUpAll}, Values: c.Values, Trimmed: c.Values}
	}
	c.parts = b.t.encode()
	b.estimate(c)
	b.end()
	c.Callers = b.callersUsed
	for what, lost := range map[string]bool{GaveUpCounts: s.stopped, GaveUpValues: b.lostValues, GaveUpDependencies: b.lostDependencies} {
		if lost {
			c.GaveUp = append(c.GaveUp, what)
		}
	}
	slices.Sort(c.GaveUp)
	return c
}

// Encoded is a slot's values.
type Encoded struct {
	Words  []byte   // sorted, as a blob of package text
	Blocks [][]byte // for each service; any may be empty
}

// Encode encodes a slot's services.
func Encode(services []*Counted) (e Encoded) {
	var words []string
	places := map[string]int{} // most services have the same words, so they are sorted only once each
	for _, c := range services {
		for _, word := range c.words {
			if places[word] = 0; len(places) > len(words) {
				words = append(words, word)
			}
		}
	}
	slices.Sort(words)
	for i, word := range words {
		places[word] = i
	}
	for _, c := range services {
		var block []byte
		if c.body != nil {
			c.pairs = entropy.Block(func(w *entropy.Writer) { writeWords(w, c.words, places) })
			block = c.join()
		}
		e.Blocks = append(e.Blocks, block)
	}
	e.Words = text.Append(nil, words)
	return e
}

// Price is a service's bytes at each level, and the part of them that is words.
type Price struct {
	Bytes, Words [Levels]uint64
	Derived      uint64 // what LeaveOutDerived saves
}

// Prices prices the services that were encoded, given that they were counted at level 0.
// The other levels are seldom used, so they are estimated.
func (e Encoded) Prices(services []*Counted) []Price {
	estimated, prices := 1.0, make([]Price, len(services))
	for _, c := range services {
		estimated += c.wordBytes[0]
	}
	perWord := float64(len(e.Words)) / estimated
	for i, c := range services {
		prices[i].Derived = uint64(max(len(c.derived)-notWorthIt, 0))
		for level := range policies {
			prices[i].Words[level] = uint64(perWord * c.wordBytes[level])
			prices[i].Bytes[level] = prices[i].Words[level] + uint64(float64(len(e.Blocks[i]))*c.bytes[level]/max(c.bytes[0], 1))
		}
	}
	return prices
}

// row is the segments of one row and status.
type row struct {
	Place
	status   span.Status
	spans    int
	segments []*segment
	traces   int
}

// byWindow yields the part of the row in each of its windows, in order.
func (r *row) byWindow(yield func(row) bool) {
	for rest := r.segments; len(rest) > 0; {
		part, n := row{Place: r.Place, status: r.status}, 0
		for ; n < len(rest) && rest[n].window == rest[0].window; n++ {
			part.spans += rest[n].spans
		}
		part.segments, part.traces, rest = rest[:n], r.traces*part.spans/r.spans, rest[n:]
		if !yield(part) {
			return
		}
	}
}

// arrange groups segments by row and status, in order.
func (b *builder) arrange(segments []*segment, place func(uint64) Place) {
	places, order := make([]Place, len(segments)), make([]uint64, 0, len(segments))
	for i := range segments {
		prefetch.Of(segments[min(i+2*ahead, len(segments)-1)])
		if places[i] = place(segments[i].row); places[i].Row >= 0 {
			order = append(order, uint64(places[i].Row)<<34|uint64(segments[i].status)<<32|uint64(i))
		}
	}
	slices.Sort(order)
	b.segments = reuse.Resize(b.segments, len(order))
	for from, to := 0, 0; from < len(order); from = to {
		r := row{Place: places[uint32(order[from])], status: segments[uint32(order[from])].status}
		for ; to < len(order) && order[to]>>32 == order[from]>>32; to++ {
			b.segments[to] = segments[uint32(order[to])]
			r.spans += b.segments[to].spans
		}
		r.segments = b.segments[from:to]
		slices.SortStableFunc(r.segments, func(x, y *segment) int { return cmp.Or(cmp.Compare(x.window, y.window), cmp.Compare(x.order, y.order)) })
		b.rows = append(b.rows, r)
	}
}
