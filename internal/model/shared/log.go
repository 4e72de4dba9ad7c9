package shared

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Logged is the changes of one piece, as a shard sends them to a slot's owner. Each is a place, a code and what that calls for.
type Logged struct {
	Changes []byte
	// Glossary has the key and the value of each code from firstCode on. It only grows during a window, and every slot gets all of it.
	Glossary []byte
}

const (
	codeResource = iota // its Value follows, in 3 bytes
	codeSpelled         // an entry follows, as the glossary is full
	codeNone            // of a resource without attributes, which is never logged
	codeGuesses         // the changes that follow are guesses
	firstCode
)

const entryBytes, mostEntries = 8, 1024

func appendEntry(dst []byte, key Key, v Value) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(key)|uint64(v)<<32)
}

// know returns a value's hash and its code. A spelled value needs the opaque pair of its key.
func (f *Finder) know(b *span.Batch, key Key, opaque, v span.Value) known {
	if v.Spelled() {
		return known{hash: spelledValue(b, opaque, v), code: codeSpelled}
	}
	k := &f.known[v.Number()]
	if k.hash == 0 {
		f.define(b, k, key, v)
	}
	return *k
}

func spelledValue(b *span.Batch, opaque, v span.Value) Value {
	p, room := b.Pair(opaque), make([]byte, 0, span.MaxSpelledBytes)
	return ValueOf(span.PairHash(p.KeyHash, p.Type, b.AppendSpelled(room, v)))
}

// define gives a value its hash and its code.
func (f *Finder) define(b *span.Batch, k *known, key Key, v span.Value) {
	if key == Resources {
		var sum uint64
		k.code = codeNone
		for _, p := range b.Resource(v).Attrs {
			sum, k.code = sum+p.Hash, codeResource
		}
		k.hash = ResourceOf(sum)
		return
	}
	k.hash, k.code = ValueOf(uint64(b.ShortHash(v))), codeSpelled
	if n := len(f.glossary) / entryBytes; n < mostEntries {
		k.code, f.glossary = uint16(firstCode+n), appendEntry(f.glossary, key, k.hash)
	}
}

func appendChange(dst []byte, place uint32, key Key, k known) []byte {
	switch dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(place)), uint64(k.code)); k.code {
	case codeResource:
		return append(dst, byte(k.hash), byte(k.hash>>8), byte(k.hash>>16))
	case codeSpelled:
		return appendEntry(dst, key, k.hash)
	}
	return dst
}

// Decode appends the changes in order of place, each at the place that places has for its own. It stops at one that is damaged.
// If a key changes twice at one place, the later change holds.
func (l Logged) Decode(dst []Change, places []uint32, withGuesses bool) []Change {
	first, guessed := len(dst), false
	for in := l.Changes; len(in) > 1; {
		place, code, size := uint64(in[0]), uint64(in[1]), 2
		if place|code >= 0x80 {
			r := codec.NewReader(in)
			if place, code = r.Uvarint(), r.Uvarint(); r.Err() != nil {
				break
			}
			size = len(in) - r.Len()
		}
		var entry uint64
		switch in = in[size:]; {
		case code-firstCode < uint64(len(l.Glossary)/entryBytes):
			entry = binary.LittleEndian.Uint64(l.Glossary[(code-firstCode)*entryBytes:])
		case code == codeGuesses && withGuesses:
			guessed = true
			continue
		case code == codeResource && len(in) >= 3:
			entry, in = (uint64(in[0])|uint64(in[1])<<8|uint64(in[2])<<16)<<32, in[3:]
		case code == codeSpelled && len(in) >= entryBytes:
			entry, in = binary.LittleEndian.Uint64(in), in[entryBytes:]
		}
		if entry == 0 || place >= uint64(len(places)) {
			break
		}
		dst = append(dst, Change{places[place], Key(entry), Value(entry >> 32), guessed})
	}
	sortByPlace(dst[first:])
	return dst
}

func sortByPlace(changes []Change) {
	if len(changes) > 256 {
		slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Place, b.Place) })
		return
	}
	for i, c := range changes { // most are in order already
		for ; i > 0 && changes[i-1].Place > c.Place; i-- {
			changes[i], changes[i-1] = changes[i-1], c
		}
	}
}
