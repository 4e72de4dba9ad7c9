package record

import (
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"tracefold/internal/span/redact"
)

// The policy decides what becomes of a value that the dictionary lacks.
// journal/record-values.md has the reasons.
const (
	// MaxValuesPerKey is how many new values of one key of one service are all
	// kept in a period. Past it, only frequent ones are, until a period has fewer.
	MaxValuesPerKey = 512
	periodSeconds   = 240
	// MaxKeysPerService is how many keys of a service are judged one by one.
	// The rest share one allowance of values.
	MaxKeysPerService = 4096

	// unrepeatedBytes is how much of a key's values is kept while none has been seen twice.
	unrepeatedBytes = 256 << 10
	// It falls to scarceBytes once a writer has kept allUnrepeatedBytes of such
	// values, of over longValue bytes, in a period, or half that under keys of the
	// same name. Every service may record payloads, and that must not cost it its statements.
	scarceBytes        = 8 << 10
	allUnrepeatedBytes = 32 << 20
	longValue          = 256
	// repeatedBytes is how much of a key's new values is kept in a period, once one has repeated.
	repeatedBytes = 2 << 20

	// firstValues of a key's new values in each window are kept even while it is closed, unless they are long. A model
	// promises every value of a key that has 100, and some count as new twice.
	firstValues = 160

	frequentSlots = 256
	frequentCount = 3

	serviceQuota      = 2 << 20 // the share of a dictionary that one service may fill
	serviceShapeQuota = 8 << 20
	policyBytes       = 256 << 20 // of state, over all services
)

// verdict is what to do with a value.
type verdict uint8

const (
	omit   verdict = iota // keep only its digest
	inline                // write it out in this record
	admit                 // give it a code
)

// keyState follows the values of one key. While the key is open it remembers
// each value, and admits one when a second trace has it. Once it is closed it
// admits only the frequent ones.
type keyState struct {
	seen          []uint32 // while open, a hash table: a value's fingerprint in the top 24 bits, and a trace's tag
	since         int64    // when its period began
	values, bytes int      // new in this period
	repeated      bool
	measures      bool // sizes recur by chance, and a model keeps only those that stand out
	judged        bool // since it was last warmed
	secrecy       redact.Kind
	hash          uint64                    // its span.Pair.KeyHash
	frequent      *[frequentSlots]candidate // once closed
	windows       [3]windowCount            // the latest two, as their spans come mixed, and then all others since the last turn
	turned        int64                     // when one was last added
}

// windowCount is how many new values a key has had in the spans of one window.
type windowCount struct{ window, values uint32 }

// isAmongFirst counts a value if it is new, and reports whether the window has had few.
func (p *policy) isAmongFirst(k *keyState, isNew bool, window uint32) bool {
	count := &k.windows[0]
	switch {
	case k.windows[0].window == window:
	case k.windows[1].window == window:
		count = &k.windows[1]
	case k.turned == p.now && k.windows[1].values > 0: // one turn a second, as the spans' clocks may be all over the place
		count = &k.windows[2]
	default:
		k.windows, k.turned = [3]windowCount{{window: window}, k.windows[0]}, p.now
	}
	count.values += uint32(one(isNew && count.values <= firstValues))
	return count.values <= firstValues
}

// candidate counts how far a value leads the others that share its slot.
type candidate struct {
	fingerprint uint16
	trace       uint8
	count       uint8
}

// service is the state of one service.
type service struct {
	table  table // of the entries that it uses, and of its keys
	keys   []keyState
	places map[uint64]word // in keys, by a key's hash
	ops    keyState        // of the operations' names

	quota         int // dictionary bytes left
	resourceQuota int // of them, for whole resources
	resourceBytes int // that its resources have taken
	shapeQuota    int // bytes left for shapes, besides
	size          int // of this state
}

// policy holds the services that were seen lately. To forget one is harmless:
// its keys open again.
type policy struct {
	services, idle map[uint64]*service // the idle are forgotten when the others fill half of policyBytes
	size           int                 // of services
	current        *service
	now            int64  // Unix seconds
	scatter        uint64 // of the tables; random, so that no sender can aim at one run of slots

	since      int64    // when the period of unrepeated began
	unrepeated int      // bytes of long values
	byName     [256]int // the same, by the low byte of a key's hash
}

func newPolicy() *policy {
	return &policy{services: map[uint64]*service{}, scatter: rand.Uint64() | 1}
}

// use makes a service the current one.
func (p *policy) use(serviceHash uint64) *service {
	if p.size > fitted(policyBytes)/2 {
		p.services, p.idle, p.size = map[uint64]*service{}, p.services, 0
	}
	s := p.services[serviceHash]
	if s == nil {
		if s = p.idle[serviceHash]; s == nil {
			s = &service{
				table: newTable(16, p.scatter), keys: []keyState{restOfKeys: {}}, places: map[uint64]word{},
				quota: serviceQuota, resourceQuota: serviceQuota / 2, shapeQuota: serviceShapeQuota, size: 1536,
			}
		}
		p.services[serviceHash], p.size = s, p.size+s.size
	}
	p.current = s
	return s
}

// warm reads in order what so many attributes would wait for one line at a time.
func (s *service) warm(attrs int) {
	if len(s.table.slots) > 8*attrs {
		return
	}
	warm(s.table.slots)
	warm(s.table.crowded)
	for i := range s.keys {
		if k := &s.keys[i]; k.judged {
			if k.judged = false; k.frequent != nil {
				warm(k.frequent[:])
			}
			warm(k.seen)
		}
	}
}

func warm[T any](s []T) {
	for p, at := unsafe.Pointer(unsafe.SliceData(s)), 0; at < sizeOf(s); at += 64 {
		atomic.LoadUint32((*uint32)(unsafe.Add(p, at))) // which the compiler keeps
	}
}

func (p *policy) grew(bytes int) {
	p.size += bytes
	p.current.size += bytes
}

// remember adds to the current service's table.
func (p *policy) remember(id ident, w word) {
	t := &p.current.table
	before := sizeOf(t.slots)
	t.add(slot{id, w})
	p.grew(sizeOf(t.slots) - before)
}

// restOfKeys is the place of the state that keys past MaxKeysPerService share.
const restOfKeys = 0

// key returns the place of a key's state in the current service.
func (p *policy) key(keyHash uint64) word {
	s := p.current
	if s.places[keyHash] == restOfKeys && len(s.places) < MaxKeysPerService {
		s.places[keyHash], s.keys = word(len(s.keys)), append(s.keys, keyState{hash: keyHash})
		p.grew(96)
	}
	return s.places[keyHash]
}

// state returns the state of a key of the current service.
func (p *policy) state(keyHash uint64) *keyState {
	place := p.key(keyHash)
	return &p.current.keys[place]
}

// judge records that a trace has a value of size bytes. A value that repeats
// only within one trace, like a request's id, is not worth a code.
func (p *policy) judge(k *keyState, hash uint64, size int, trace uint8) verdict {
	if p.now-k.since >= periodSeconds {
		p.newPeriod(k)
	}
	if k.judged = true; k.frequent != nil {
		c, fingerprint := &k.frequent[hash%frequentSlots], uint16(hash>>48)
		if c.fingerprint != fingerprint {
			k.values++
		}
		return c.vote(fingerprint, trace, frequentCount<<one(k.measures))
	}
	if 2*k.values >= len(k.seen) && k.values < MaxValuesPerKey {
		p.grew(4 * k.grow())
	}
	sighting := uint32(hash>>32|1<<31)&^0xff | uint32(trace)
	switch earlier := k.find(sighting); {
	case *earlier == sighting:
	case *earlier != 0:
		k.repeated = true
		return admit
	case k.values == MaxValuesPerKey:
		p.grew(4 * (frequentSlots - len(k.seen)))
		k.seen = nil
		k.frequent = new([frequentSlots]candidate)
		k.values++
		return omit
	default:
		*earlier, k.values, k.bytes = sighting, k.values+1, k.bytes+size
	}
	if k.repeated && k.bytes <= repeatedBytes || p.affords(k, size) {
		return inline
	}
	return omit
}

// affords reports whether to keep a value of a key that has not repeated yet.
func (p *policy) affords(k *keyState, size int) bool {
	if k.bytes > unrepeatedBytes || size <= longValue {
		return k.bytes <= unrepeatedBytes
	}
	if p.now-p.since >= periodSeconds {
		p.since, p.unrepeated, p.byName = p.now, 0, [256]int{}
	}
	if max(p.unrepeated, 2*p.byName[uint8(k.hash)]) > allUnrepeatedBytes {
		return k.bytes <= scarceBytes
	}
	p.unrepeated += size
	p.byName[uint8(k.hash)] += size
	return true
}

// newPeriod opens a key whose values come slowly, so that one with a few at a
// time, like a job's id, is not closed by its past.
func (p *policy) newPeriod(k *keyState) {
	if k.frequent != nil && int64(k.values)*periodSeconds > MaxValuesPerKey*(p.now-k.since) {
		k.since, k.values = p.now, 0
		return
	}
	p.grew(-4 * len(k.seen))
	if k.frequent != nil {
		p.grew(-4 * frequentSlots)
	}
	// Values with codes do not come here, so a key of a few values would not be seen to repeat again.
	*k = keyState{since: p.now, hash: k.hash, secrecy: k.secrecy, measures: k.measures, repeated: k.repeated && k.values <= MaxValuesPerKey/4}
}

// find returns the sighting of the same value, or the empty place for it.
func (k *keyState) find(sighting uint32) *uint32 {
	for i := int(sighting >> 8); ; i++ {
		if s := &k.seen[i&(len(k.seen)-1)]; *s == 0 || *s>>8 == sighting>>8 {
			return s
		}
	}
}

// grow enlarges seen, and returns by how many places.
func (k *keyState) grow() int {
	old := k.seen
	k.seen = make([]uint32, max(4*len(old), 16))
	for _, s := range old {
		if s != 0 {
			*k.find(s) = s
		}
	}
	return len(k.seen) - len(old)
}

// vote is the majority vote of Boyer and Moore, in one slot.
func (c *candidate) vote(fingerprint uint16, trace, needed uint8) verdict {
	switch {
	case c.fingerprint == fingerprint && c.count > 0:
		if c.trace != trace && c.count < 2*needed {
			c.trace = trace
			c.count++
		}
		if c.count >= needed {
			return admit
		}
	case c.count > 1:
		c.count--
	default:
		*c = candidate{fingerprint, trace, 1}
	}
	return omit
}
