package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// Packed is what Keys.AppendWhole wrote: a TracePrefix, and then what Keys.Append writes.
type Packed []byte

// Unpack sets k, and reuses its memory.
func (p Packed) Unpack(k *Keys) *Keys {
	k.ReadWhole(codec.NewReader(p))
	return k
}

// Empty reports whether the piece is one span, which has no key.
func (p Packed) Empty() bool {
	const word = PrefixBytes + 1 + 4
	return len(p) == word+8 && p[PrefixBytes]>>pieceFlags == 1 && binary.LittleEndian.Uint64(p[word:]) == 0
}

// Reorderer puts the keys of pieces in another order, without unpacking them. The zero value is ready.
type Reorderer struct {
	stamps []uint64
	packed Packed
}

// Reorder returns the keys of a piece with each span at its place, and without that of the top unless withTop is set.
// They are valid until the next call. It returns nil if p is damaged, or is for another number of spans.
func (o *Reorderer) Reorder(p Packed, places []uint32, withTop bool) Packed {
	n, size := binary.Uvarint(p[min(PrefixBytes, len(p)):])
	first := PrefixBytes + size + 4
	end := first + 8*len(places)
	if n&^sharingFlag != uint64(len(places))<<pieceFlags || end > len(p) {
		return nil
	}
	// Every stamp is read and written as eight bytes, so the copy has room for that past its end.
	o.packed, o.stamps = reuse.Resize(o.packed, max(end+8*len(places), len(p))), reuse.Resize(o.stamps, len(places))
	out, stamps, at := o.packed, o.stamps[:len(places)], end
	copy(out, p[:first])
	copy(out[end:], p[end:])
	from, to := p[first:end], out[first:end]
	for i, place := range places {
		word := binary.LittleEndian.Uint64(eight(from, 8*i))
		binary.LittleEndian.PutUint64(eight(to, 8*int(place)), word)
		stamps[place], at = binary.LittleEndian.Uint64(eight(out, at)), at+int(stampBytes[word%stampForms])
	}
	if at != len(p) {
		return nil
	}
	if !withTop {
		clear(to[:8])
	}
	for place, stamp := range stamps {
		binary.LittleEndian.PutUint64(eight(out, end), stamp)
		end += int(stampBytes[to[8*place]%stampForms])
	}
	return out[:end]
}

// eight returns so many bytes. With a fixed capacity, that takes half the instructions.
func eight(b []byte, at int) []byte { return b[at : at+8 : at+8] }
