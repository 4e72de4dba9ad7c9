package attrs

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
)

// row is one span. Its values that are not steady are in sum.hits.
type row struct {
	bundle, from, to uint32
	cell             uint16
}

// In a partial, rows are packed bits. Rows that follow each other are often of one
// trace and share most values, so a mask says which differ from the last at their place.
const (
	maskBits = 32
	// mostHits is the most values of a row, with its resource.
	mostHits = maxAttrs + 1
)

// packed is numbers of up to 56 bits. It ends with 8 spare bytes.
type packed struct {
	bytes []byte
	at    uint // in bits
}

// put needs zeros from at on.
func (p *packed) put(v uint64, width uint) {
	b := p.bytes[p.at/8:]
	binary.LittleEndian.PutUint64(b, uint64(b[0])|v<<(p.at%8))
	p.at += width
}

// get reads on in the last bytes once at has passed them.
func (p *packed) get(width uint) uint64 {
	v := binary.LittleEndian.Uint64(p.bytes[min(p.at/8, uint(len(p.bytes)-8)):]) >> (p.at % 8)
	p.at += width
	return v & (1<<(width%64) - 1)
}

func width(most int) uint { return uint(bits.Len(uint(most))) }

func (s *sum) appendRows(dst []byte) []byte {
	var longest, highest uint32
	for _, r := range s.rows {
		longest = max(longest, r.to-r.from)
	}
	for _, v := range s.hits {
		highest = max(highest, v)
	}
	bundleBits, lengthBits, valueBits := width(len(s.bundles)), width(int(longest)), width(int(s.valueOf[highest]))
	dst = append(binary.AppendUvarint(dst, uint64(len(s.rows))), byte(lengthBits), byte(valueBits))
	most := 7*len(s.rows) + int(1+valueBits)*len(s.hits)/8 + 9
	dst = append(slices.Grow(dst, most), 0)
	out := packed{dst[len(dst)-1 : len(dst)-1+most], 0}
	var last [mostHits]uint32
	for _, r := range s.rows {
		out.put((uint64(r.bundle)<<lengthBits|uint64(r.to-r.from))<<cellWidth|uint64(r.cell), bundleBits+lengthBits+cellWidth)
		for from := r.from; from < r.to; from += maskBits {
			hits, last := s.hits[from:min(from+maskBits, r.to)], last[from-r.from:]
			var mask uint64
			for i, v := range hits {
				mask |= uint64(bit(v != last[i])) << (i % 64)
				last[i] = v
			}
			for out.put(mask, uint(len(hits))); mask != 0; mask &= mask - 1 {
				out.put(uint64(s.valueOf[hits[bits.TrailingZeros64(mask)]]), valueBits)
			}
		}
	}
	out.put(0, 0)
	return dst[:len(dst)-1+int(out.at/8)+8]
}

func (s *sum) addRows(r *codec.Reader) {
	n, bundleBits, lengthBits, valueBits := r.Count(), width(len(s.bundleOf)), uint(r.Byte()), uint(r.Byte())
	in := packed{r.Take(r.Len()), 0}
	if len(in.bytes) < 8 || lengthBits > width(mostHits) || valueBits > 32 {
		r.Fail("the form of rows")
		return
	}
	rows, hits, valueOf := slices.Grow(s.rows, n), s.hits, s.valueOf
	var last [mostHits]uint32
	for range n {
		head := in.get(bundleBits + lengthBits + cellWidth)
		bundle, length := head>>cellWidth>>lengthBits, uint(head>>cellWidth&(1<<lengthBits-1))
		if bundle >= uint64(len(s.bundleOf)) || length > mostHits || in.at/8 > uint(len(in.bytes)-8) {
			r.Fail("a row")
			return
		}
		for from := uint(0); from < length; from += maskBits {
			for mask := in.get(min(length-from, maskBits)); mask != 0; mask &= mask - 1 {
				id := in.get(valueBits)
				if id >= uint64(len(valueOf)) {
					r.Fail("an attribute's id")
					return
				}
				last[from+uint(bits.TrailingZeros64(mask))] = valueOf[id]
			}
		}
		rows = append(rows, row{s.bundleOf[bundle], uint32(len(hits)), uint32(len(hits) + int(length)), min(uint16(head%(1<<cellWidth)), numCells-1)})
		hits = append(hits, last[:length]...)
	}
	s.rows, s.hits = rows, hits
}
