package values

import (
	"tracefold/internal/span"
)

const (
	// sampledTraces is how many digests of a key tell whether it has more than gatedValues values.
	sampledTraces = 255
	// A value that comes by name in so many traces may be kept. Fewer are first sightings of ids.
	recurringTraces = 8
)

// keySet is a set of keys by some bits of their hashes. It may seem to hold others too.
type keySet [keySetBits / 64]uint64

const keySetBits = 1024

func (s *keySet) has(key uint32) bool { return s[key%keySetBits/64]>>(key%64)&1 != 0 }

func (s *keySet) add(key uint32) { s[key%keySetBits/64] |= 1 << (key % 64) }

// sketch counts different hashes. It may count too few, but never too many.
type sketch struct {
	count int
	bits  *[16]uint64
}

func newSketch() sketch { return sketch{bits: new([16]uint64)} }

// add adds a hash, and reports whether it seems to be new.
func (s *sketch) add(hash uint64) bool {
	word, mask := &s.bits[hash>>60], uint64(1)<<(hash%64)
	if *word&mask != 0 {
		return false
	}
	*word, s.count = *word|mask, s.count+1
	return true
}

// opaqueKey is a key of which intake left out some values. A digest is logged only if the owner can use it: to count
// a value with its named uses, to count each value of a key that has few, or as one of a sample of traces.
type opaqueKey struct {
	key        uint32
	wasNamed   bool   // or is by now
	lastTrace  uint32 // the latest that came with a digest
	lastDigest uint64
	// A trace is sampled once. One that comes in many pieces must not make its values seem to recur.
	traces, values sketch
	_              uint64 // so that it fills one cache line
}

// watch looks at a span's variable whose key may not be named yet, or whose digest may be wanted.
// It returns the byte that goes before the digest, or 0 if that is not wanted.
func (l *Log) watch(b *span.Batch, f *formState, s *logService, variable int, v span.Variable) byte {
	key := l.keys[int(f.keys)+variable]
	if v.Opaque() {
		digest := b.Digest(v)
		if digest == 0 {
			return 0
		}
		how, ever := l.wantsDigest(s, key, digest)
		f.quiet |= uint32(bit(!ever)) << variable
		return how
	}
	switch value := v.Value(); {
	case s.named.has(key):
		f.named |= 1 << variable
	case value.SpelledInteger():
		s.name(key)
	case value.Spelled():
	case l.known[value.Number()].traces < recurringTraces:
		k := &l.known[value.Number()]
		k.traces, k.lastTrace = k.traces+uint8(bit(k.lastTrace != uint8(l.trace))), uint8(l.trace)
	default:
		s.name(key)
	}
	return 0
}

// name notes that a key has a recurring value.
func (s *logService) name(key uint32) {
	s.named.add(key)
	for i := range s.opaque {
		if o := &s.opaque[i]; (o.key^key)%keySetBits == 0 {
			o.wasNamed, s.namings = true, s.namings+1
		}
	}
}

// wantsDigest returns what watch does for one use of an opaque value, and whether any may need its digest before its key is named.
func (l *Log) wantsDigest(s *logService, key uint32, digest uint64) (how byte, ever bool) {
	at := 0
	for at < len(s.opaque) && s.opaque[at].key != key {
		at++
	}
	if at == len(s.opaque) {
		const mostKeys = 32 // the others always have their digests
		if at == mostKeys || s.named.has(key) {
			return withDigest, true
		}
		was := l.wasNamed[s.hash]
		s.opaque = append(s.opaque, opaqueKey{key: key, wasNamed: was != nil && was.has(key), traces: newSketch(), values: newSketch()})
	}
	o := &s.opaque[at]
	few, again := o.values.count <= gatedValues, o.lastTrace == l.trace
	if few && digest != o.lastDigest {
		o.values.add(digest)
	}
	o.lastTrace, o.lastDigest = l.trace, digest
	switch sampling := o.traces.count < sampledTraces; {
	case o.wasNamed, sampling && !again && o.traces.add(l.id):
		return withDigest, true
	case few:
		return withUnsampledDigest, true
	default:
		return 0, sampling
	}
}
