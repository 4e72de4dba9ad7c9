package trait

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// Log numbers the values that one shard sends to one slot. The zero value is empty.
type Log struct {
	numbers reuse.Numbers // each plus one
	fresh   []byte        // those that no chunk has defined yet
}

const guessedFamily = 1 << 16

// Append appends some changes, and returns about the memory that the Log has gained.
func (l *Log) Append(dst []byte, changes []Change) (_ []byte, gained int) {
	const valueCost = 64
	if l.numbers.Len() == 0 && len(changes) > 0 {
		l.numbers.Reset(0)
	}
	for _, c := range changes {
		next := uint32(l.numbers.Len()) + 1
		family := uint64(c.Family)
		if c.Guessed {
			family |= guessedFamily
		}
		n := l.numbers.Add(family<<32|uint64(c.Value), next)
		if n == next {
			l.fresh, gained = binary.LittleEndian.AppendUint32(binary.AppendUvarint(l.fresh, family), uint32(c.Value)), gained+valueCost
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Place)), uint64(n-1))
	}
	return dst, gained
}

// Take returns the definitions that are new since its last call, for Dictionary.Read.
func (l *Log) Take() []byte {
	defer func() { l.fresh = l.fresh[:0] }()
	return codec.AppendBytes(nil, l.fresh)
}

// Dictionary is what the slot's owner knows of a Log.
type Dictionary []Change

// Read adds definitions.
func (d *Dictionary) Read(r *codec.Reader) {
	for in := codec.NewReader(r.Bytes()); in.Len() > 0; {
		family := in.Uvarint()
		*d = append(*d, Change{Family: Family(family), Guessed: family&guessedFamily != 0, Value: Value(max(in.Uint32(), 1))})
	}
}

// Decode appends the changes of a piece of so many spans. It leaves out any that are damaged.
func (d Dictionary) Decode(dst []Change, logged []byte, spans int) []Change {
	for in := codec.NewReader(logged); in.Len() > 0; {
		if place, n := in.Uvarint(), in.Uvarint(); place < uint64(spans) && n < uint64(len(d)) {
			dst = append(dst, Change{uint32(place), d[n].Value, d[n].Family, d[n].Guessed})
		}
	}
	return dst
}
