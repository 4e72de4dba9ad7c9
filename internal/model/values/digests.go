package values

import (
	"slices"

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

// opaqueKey is a key of which intake left out some values. A digest is logged only if the
// owner can use it: to count a value with its named uses, or as one of a sample.
type opaqueKey struct {
	traces   uint32
	key      uint32
	wasNamed bool
	sampled  *[16]uint64 // a bit for each of those traces, by its id. One that comes in many pieces must not make its values seem to recur
}

// watch looks at a span's variable whose key may not be named yet, or whose digest may be wanted. It reports whether that is.
func (l *Log) watch(f *formState, variable int, v span.Variable) bool {
	s := &l.services[f.service]
	if v.Opaque() {
		wanted, ever := l.wantsDigest(s, l.keys[int(f.keys)+variable])
		f.quiet |= uint32(bit(!ever)) << variable
		return wanted
	}
	if k := &l.known[v.Value().Number()]; s.named.has(k.key) {
		f.named |= 1 << variable
	} else if k.traces < recurringTraces {
		k.traces, k.lastTrace = k.traces+uint8(bit(k.lastTrace != uint8(l.trace))), uint8(l.trace)
	} else {
		s.name(k.key)
	}
	return false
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
