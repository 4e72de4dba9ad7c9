package stitch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
)

// PrefixBits is how much of a key an ask has. In 12 full regions, about one anchor in 1,000 is then sent for nothing.
const PrefixBits = 40

// Prefix returns the top PrefixBits of a key.
func (k Key) Prefix() uint64 { return uint64(k) >> (KeyBits - PrefixBits) }

// Ask returns what asks a region for the parents of one model's fragments, given their keys in order.
func Ask(keys []Key) []byte {
	b, last := []byte{}, uint64(0)
	for _, k := range keys {
		step := k.Prefix() - last
		b, last = binary.AppendUvarint(binary.LittleEndian.AppendUint16(b, uint16(step)), step>>16), k.Prefix()
	}
	return b
}

// AskReader reads the prefixes in an Ask, in order.
type AskReader struct {
	*codec.Reader
	Prefix uint64 // the one at hand; past the last, it is above all prefixes
}

// ReadAsk returns a reader at an Ask's first prefix.
func ReadAsk(ask []byte) *AskReader {
	r := &AskReader{Reader: codec.NewReader(ask)}
	r.Next()
	return r
}

// Next moves to the next prefix.
func (r *AskReader) Next() {
	if r.Len() == 0 || r.Err() != nil {
		r.Prefix = 1 << PrefixBits
	} else if b := r.Peek(); len(b) >= 3 && b[2] < 0x80 { // most steps of a large ask
		r.Prefix += uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16
		r.Take(3)
	} else {
		r.Prefix += uint64(r.Byte()) | uint64(r.Byte())<<8 | r.Uvarint()<<16
	}
}

// SortByKey sorts ends by all their fields, the key first.
func SortByKey(ends []End) { sortFrom(ends, make([]End, len(ends)), KeyBits) }

// sortFrom sorts ends whose keys agree in all but so many low bits. Keys are hashes, so their top bits spread them evenly.
func sortFrom(ends, scratch []End, bits int) {
	const digit = 8
	if len(ends) <= 24 || bits < digit {
		slices.SortFunc(ends, func(a, b End) int {
			if a.Key != b.Key {
				return cmp.Compare(a.Key, b.Key)
			}
			return cmp.Or(cmp.Compare(a.Piece, b.Piece), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Stamp, b.Stamp))
		})
		return
	}
	bits -= digit
	var next [1 << digit]int
	for i := range ends {
		next[uint8(ends[i].Key>>bits)]++
	}
	from := 0
	for d, n := range next {
		next[d], from = from, from+n
	}
	for _, e := range ends {
		d := uint8(e.Key >> bits)
		scratch[next[d]] = e
		next[d]++
	}
	copy(ends, scratch)
	from = 0
	for _, to := range next {
		if to > from+1 {
			sortFrom(ends[from:to], scratch, bits)
		}
		from = to
	}
}
