// Package text stores lists of names, such as a service's operations or
// functions. A model keeps each list in a blob of its own, so that the link can
// leave out the names that the center already has.
//
// A blob has no version or checksum: the format that holds it has both.
// docs/formats/text.md describes the bytes.
package text

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unsafe"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/codec"
)

// maxBytes is the most that the names of one list may add up to.
const maxBytes = 256 << 20

// The forms of a blob.
const (
	plainForm = iota
	zstdForm
)

var compressor, decompressor = codec.Zstd(zstd.SpeedDefault, 1<<20, maxBytes)

// Append appends the blob of names to dst. Any list comes back as it was, but
// sorted ones are smallest, here and on the link. An empty list takes no bytes.
func Append(dst []byte, names []string) []byte {
	if len(names) == 0 {
		return dst
	}
	plain := AppendPlain(nil, names)
	if len(plain) > 64 {
		if packed := compressor.EncodeAll(plain, append(dst, zstdForm)); len(packed)-len(dst) <= len(plain) {
			return packed
		}
	}
	return append(append(dst, plainForm), plain...)
}

// Decode returns the names in a blob. They do not alias it.
func Decode(blob []byte) ([]string, error) {
	if len(blob) == 0 {
		return nil, nil
	}
	form, plain := blob[0], blob[1:]
	if form == zstdForm {
		var err error
		if plain, err = decompressor.DecodeAll(plain, nil); err != nil {
			return nil, fmt.Errorf("%w: a list of names: %w", codec.ErrCorrupt, err)
		}
	}
	r := codec.NewReader(plain)
	names := ReadPlain(r)
	if form > zstdForm || r.Len() > 0 {
		r.Fail("not a list of names")
	}
	return names, r.Err()
}

// AppendPlain appends names without compression, each as the number of leading
// bytes that it shares with the one before, and the rest.
func AppendPlain(dst []byte, names []string) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(names)))
	shared := make([]int32, len(names))
	for i, name := range names {
		if i > 0 {
			shared[i] = int32(Shared(names[i-1], name))
		}
		dst = binary.AppendUvarint(dst, uint64(shared[i]))
		dst = binary.AppendUvarint(dst, uint64(len(name)-int(shared[i])))
	}
	for i, name := range names {
		dst = append(dst, name[shared[i]:]...)
	}
	return dst
}

// ReadPlain reads what AppendPlain wrote. The names share one new buffer.
func ReadPlain(r *codec.Reader) []string {
	type lengths struct{ shared, own int32 }
	parts := make([]lengths, r.Count())
	var total, previous uint64
	for i := range parts {
		shared, own := r.Uvarint(), uint64(r.Count())
		if shared > previous || total+shared+own > maxBytes {
			r.Fail("a name's length")
			return nil
		}
		parts[i], previous = lengths{int32(shared), int32(own)}, shared+own
		total += previous
	}
	names := make([]string, len(parts))
	buf, last := make([]byte, 0, total), ""
	for i, p := range parts {
		start := len(buf)
		buf = append(append(buf, last[:p.shared]...), r.Take(int(p.own))...)
		if r.Err() != nil {
			return nil
		}
		// buf never grows or changes under a name, so no copy is needed.
		last = unsafe.String(unsafe.SliceData(buf[start:]), len(buf)-start)
		names[i] = last
	}
	return names
}

// Shared is the length of the common prefix of a and b.
func Shared(a, b string) int {
	n, i := min(len(a), len(b)), 0
	for ; i+8 <= n; i += 8 {
		if x := binary.LittleEndian.Uint64([]byte(a[i:i+8])) ^ binary.LittleEndian.Uint64([]byte(b[i:i+8])); x != 0 {
			return i + bits.TrailingZeros64(x)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}
