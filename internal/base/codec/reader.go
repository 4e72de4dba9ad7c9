package codec

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Reader decodes a byte slice. After the first failure every read returns zero,
// so callers check Err once, before they trust the results.
type Reader struct {
	b   []byte
	err error
}

// NewReader returns a reader of b. What it returns aliases b.
func NewReader(b []byte) *Reader { return &Reader{b: b} }

// Err returns the first failure, which wraps ErrCorrupt.
func (r *Reader) Err() error { return r.err }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.b) }

// Fail records that what was read makes no sense.
func (r *Reader) Fail(what string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrCorrupt, what)
	}
	r.b = nil
}

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	if b := r.b; len(b) > 0 && b[0] < 0x80 {
		r.b = b[1:]
		return uint64(b[0])
	}
	v, n := binary.Uvarint(r.b)
	if n <= 0 {
		r.Fail("bad varint")
		return 0
	}
	r.b = r.b[n:]
	return v
}

// WordUvarint returns the varint of up to five bytes that begins a little-endian word, and its length.
// It has no branch, since no CPU could guess one.
func WordUvarint(word uint64) (uint64, int) {
	ends := ^word&0x80808080 | 1<<39
	word &= ends ^ (ends - 1)
	return word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21) | word>>4&(0x7f<<28), bits.TrailingZeros64(ends)/8 + 1
}

// Varint reads a signed varint.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the number of items that follow, each of at least one byte, so
// the result is safe to allocate by.
func (r *Reader) Count() int {
	n := r.Uvarint()
	if n > uint64(len(r.b)) {
		r.Fail("count past the end")
		return 0
	}
	return int(n)
}

// Take reads the next n bytes. It returns nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.b) {
		r.Fail("cut short")
		return nil
	}
	b := r.b[:n:n]
	r.b = r.b[n:]
	return b
}

// Peek returns the bytes that are left, without reading them.
func (r *Reader) Peek() []byte { return r.b }

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

// Text reads what AppendBytes wrote, as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Uint32 reads 4 little-endian bytes.
func (r *Reader) Uint32() uint32 {
	if b := r.Take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Uint64 reads 8 little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}
