package attrs

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

const (
	// firstValues is how many values of a key are admitted as they come.
	firstValues = 512
	// maxAttrs is how many attributes of one span or resource are looked at.
	maxAttrs = 1024
	// maxIDs leaves room in 16 bits for what one more span can add.
	maxIDs = 1<<16 - 3*maxAttrs
	// maxAliases bounds the resources that are remembered by their own hash.
	maxAliases = 4096
	// maxSample is the most spans that a shard keeps whole, to find rules in.
	maxSample = 512
	// resourceKey is the key whose values are whole resources.
	resourceKey = 0
	// memberSalt keeps a resource's keys and values apart from a span's.
	memberSalt = 0x5bd1e9955bd1e995
)

// counts is one service's counts on one shard. Ids below maxKeys stand for the
// remainder of the key with that number, and the rest for values.
type counts struct {
	classIDs, valueIDs, keyIDs index
	byClass                    counter // class, value; without steady values
	byCell                     counter // value, cell; without steady values and remainders
	classCells                 counter // class, cell

	classes []fitClass
	steady  []uint64 // a hash's tag and its id
	values  []fitValue
	text    []byte
	keys    []fitKey
	unique  []uint64 // see service

	sample      []uint16 // of each span: its class, its number of ids, and the ids
	sampled     int
	sampleShift uint8 // one span in 2^sampleShift is sampled
	spans       uint64
	aliases     int
	keyBytes    int
	lostKeys    bool
}

// fitClass is an operation and a status. Its steady values are those that all
// of its spans have had so far. They are not counted until a span lacks one.
type fitClass struct {
	op                uint64
	count             uint32
	steadyAt          uint32
	nSteady           uint16
	lowCell, highCell uint16
}

type fitValue struct {
	end uint32 // of its text, which starts at the end of the one before
	key uint8
	typ span.Type
}

type fitKey struct {
	remainder sketch
	name      string
	hash      uint64
	typ       span.Type
	member    bool // of resources
	values    int
	room      int // for values that are admitted as they come
	late      int // values admitted since
	waiting   *[256]candidate
	// Of the sampled spans with an ancestor that has the key, how many had its value.
	followed, asked [2]uint32
}

// candidate is a value that may be frequent, though it came after its key was full.
type candidate struct{ tag, lead uint16 }

// scratch is memory that a Fitter reuses from span to span.
type scratch struct {
	attrs  []item
	ids    []uint16
	member []byte
	piece  []byte
	sum    uint64 // of loads that are made only to fill the cache
}

// item is an attribute, or with a nil pair the resource.
type item struct {
	hash uint64
	span.Attr
}

func newCounts(unique []uint64) *counts {
	c := &counts{unique: unique, keys: []fitKey{resourceKey: {}}}
	for _, t := range c.tables() {
		*t = newSlots()
	}
	return c
}

func (c *counts) tables() [6]*slots {
	return [...]*slots{&c.classIDs.slots, &c.valueIDs.slots, &c.keyIDs.slots, &c.byClass.slots, &c.byCell.slots, &c.classCells.slots}
}

func (c *counts) bytes() int64 {
	n := cap(c.steady) + cap(c.values) + 3*cap(c.classes) + 20*cap(c.keys)
	for _, t := range c.tables() {
		n += len(t.entries)
	}
	return int64(8*n + cap(c.text) + 2*cap(c.sample) + c.keyBytes + 512)
}

// full reports whether one more span might overflow an id, an offset or a count.
func (c *counts) full() bool {
	return len(c.values)+maxKeys > maxIDs || len(c.classes) > maxIDs || len(c.text) > 16<<20 || c.spans >= 1<<30
}

func (c *counts) add(nodes []Node, at int, s *scratch) {
	sp := nodes[at].Span
	cell := cellOf(sp)
	items := s.attrs[:0]
	if sp.Resource != nil {
		items = append(items, item{hash: sp.Resource.Hash})
	}
	for _, a := range sp.Attrs[:min(len(sp.Attrs), maxAttrs)] {
		items = append(items, item{a.Hash, a})
	}
	s.attrs = items
	c.lostKeys = c.lostKeys || len(sp.Attrs) > maxAttrs

	classHash := mix(nodes[at].Op + uint64(cell&failedBit))
	id, known := c.classIDs.get(classHash)
	if !known {
		id = c.addClass(classHash, nodes[at].Op, cell, sp.Resource, s)
	}
	class := &c.classes[id]
	c.countVaried(id, cell, c.dropSteady(id, items), sp.Resource, s)
	class.count++
	class.lowCell, class.highCell = min(class.lowCell, cell), max(class.highCell, cell)
	c.classCells.add(id, cell, 1)

	if c.spans++; mix(c.spans)&(1<<c.sampleShift-1) == 0 {
		c.addSample(id, s.ids)
		if c.spans <= 24 || c.sampled%8 == 0 {
			c.askAncestors(nodes, at)
		}
	}
}

// addClass adds the class of the span in s, with all its values steady.
func (c *counts) addClass(hash, op uint64, cell uint16, r *span.Resource, s *scratch) uint16 {
	class := fitClass{op: op, steadyAt: uint32(len(c.steady)), lowCell: cell, highCell: cell}
	for _, it := range s.attrs {
		// A value that goes with an operation, such as a route, is kept however many there are.
		if id, ok := c.identify(it, r, true, s); ok {
			c.steady = append(c.steady, tag(it.hash)<<16|uint64(id))
			class.nSteady++
		}
	}
	c.classes = append(c.classes, class)
	c.classIDs.put(hash, uint16(len(c.classes)-1))
	return uint16(len(c.classes) - 1)
}

func (c *counts) steadyOf(class *fitClass) []uint64 {
	return c.steady[class.steadyAt:][:class.nSteady]
}

// dropSteady returns the items that are not steady in a class, in the memory of
// items. A steady value that the span lacks, or has out of order, is steady no more.
func (c *counts) dropSteady(classID uint16, items []item) []item {
	class := &c.classes[classID]
	steady := c.steadyOf(class)
	varied, next, kept := items[:0], 0, 0
	for _, want := range steady {
		at := next
		for at < len(items) && tag(items[at].hash) != want>>16 {
			at++
		}
		if at == len(items) {
			c.countSteady(classID, uint16(want))
			continue
		}
		for ; next < at; next++ {
			varied = append(varied, items[next])
		}
		if uint16(want) < maxKeys {
			c.keys[uint16(want)].remainder.add(items[at].digest())
		}
		steady[kept] = want
		kept++
		next++
	}
	class.nSteady = uint16(kept)
	return append(varied, items[next:]...)
}

func (it *item) digest() uint32 {
	if it.Opaque {
		return it.Digest
	}
	return uint32(it.hash)
}

// countSteady counts a value once for each span that its class has had.
func (c *counts) countSteady(classID, id uint16) {
	class := &c.classes[classID]
	c.byClass.add(classID, id, class.count)
	for cell := class.lowCell; cell <= class.highCell && id >= maxKeys; cell += 2 {
		if n := c.classCells.get(classID, cell); n > 0 {
			c.byCell.add(id, cell, n)
		}
	}
}

// countVaried counts items and leaves their ids in s. Each table is touched for
// all items before it is searched for any, so that the cache misses overlap.
func (c *counts) countVaried(class, cell uint16, items []item, r *span.Resource, s *scratch) {
	sum := c.classCells.entries[c.classCells.home(pairKey(class, cell))]
	for i := range items {
		sum += c.valueIDs.entries[c.valueIDs.home(tag(items[i].hash))]
	}
	ids := s.ids[:0]
	for i := range items {
		id, ok := c.valueIDs.get(items[i].hash)
		if !ok || id < maxKeys {
			if id, ok = c.identify(items[i], r, false, s); !ok {
				continue
			}
		}
		ids = append(ids, id)
	}
	for _, id := range ids {
		sum += c.byClass.entries[c.byClass.home(pairKey(class, id))] + c.byCell.entries[c.byCell.home(pairKey(id, cell))]
	}
	for _, id := range ids {
		c.byClass.add(class, id, 1)
		if id >= maxKeys {
			c.byCell.add(id, cell, 1)
		}
	}
	s.ids, s.sum = ids, sum
}

// identify returns an item's id, and false if its key is not kept.
func (c *counts) identify(it item, r *span.Resource, first bool, s *scratch) (uint16, bool) {
	if it.Pair != nil {
		return c.identifyPair(it, 0, first)
	}
	if id, ok := c.valueIDs.get(it.hash); ok {
		return id, true
	}
	// A resource is the ids of its members, so those that differ only in remainders are one.
	s.member = s.member[:0]
	c.lostKeys = c.lostKeys || len(r.Attrs) > maxAttrs
	for _, p := range r.Attrs[:min(len(r.Attrs), maxAttrs)] {
		if id, ok := c.identifyPair(item{p.Hash, span.Attr{Pair: p, Digest: uint32(r.Hash)}}, memberSalt, false); ok {
			s.member = binary.LittleEndian.AppendUint16(s.member, id)
		}
	}
	hash := xxh3.HashSeed(s.member, memberSalt)
	id, ok := c.valueIDs.get(hash)
	if !ok {
		id = c.addValue(hash, resourceKey, span.TypeOther, string(s.member))
	}
	if c.aliases < maxAliases {
		c.aliases++
		c.valueIDs.put(it.hash, id)
	}
	return id, true
}

func (c *counts) identifyPair(it item, salt uint64, first bool) (uint16, bool) {
	if !it.Opaque {
		if id, ok := c.valueIDs.get(it.hash ^ salt); ok {
			return id, true
		}
	}
	keyID, ok := c.keyIDs.get(it.KeyHash ^ salt)
	if !ok {
		if len(c.keys) == maxKeys {
			c.lostKeys = true
			return 0, false
		}
		keyID = c.addKey(it.Pair, salt)
	}
	key := &c.keys[keyID]
	if !it.Opaque && (key.values < key.room || first && key.room > 0 || c.isFrequent(key, it.hash)) {
		key.values++
		return c.addValue(it.hash^salt, keyID, it.Type, it.Value), true
	}
	key.remainder.add(it.digest())
	return keyID, true
}

func (c *counts) addKey(p *span.Pair, salt uint64) uint16 {
	key := fitKey{name: string([]byte(p.Key)), hash: p.KeyHash ^ salt, typ: p.Type, member: salt != 0, room: firstValues}
	if slices.Contains(c.unique, key.hash) {
		key.room = 0
	}
	c.keys = append(c.keys, key)
	c.keyBytes += len(p.Key)
	c.keyIDs.put(key.hash, uint16(len(c.keys)-1))
	return uint16(len(c.keys) - 1)
}

func (c *counts) addValue(hash uint64, key uint16, typ span.Type, text string) uint16 {
	id := uint16(maxKeys + len(c.values))
	c.text = append(c.text, text...)
	c.values = append(c.values, fitValue{uint32(len(c.text)), uint8(key), typ})
	c.valueIDs.put(hash, id)
	return id
}

// isFrequent holds a majority vote in each of 256 slots, which a value with over
// about 0.4% of a key's remainder wins. The lead that it needs doubles with each
// 32 winners, so values that come in bursts cannot use the room up.
func (c *counts) isFrequent(key *fitKey, hash uint64) bool {
	if key.waiting == nil {
		key.waiting = new([256]candidate)
		c.keyBytes += 1024
	}
	slot := &key.waiting[uint8(hash>>40)]
	if slot.lead > 0 && slot.tag != uint16(hash>>48) {
		slot.lead--
		return false
	}
	*slot = candidate{uint16(hash >> 48), slot.lead + 1}
	if int(slot.lead) < 4<<(key.late/32) {
		return false
	}
	slot.lead = 0
	key.late++
	return true
}
