// Package text stores lists of names, such as a service's operations or
// functions. A model keeps each list in a blob of its own, so that the link can
// leave out the names that the center already has.
//
// A blob has no version or checksum: the format that holds it has both.
// docs/internals/formats/text.md describes the bytes.
package text

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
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
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	plain := AppendPlain((*buf)[:0], names)
	*buf = plain
	if len(plain) > 64 {
		if packed := compressor.EncodeAll(plain, append(dst, zstdForm)); len(packed)-len(dst) <= len(plain) {
			return packed
		}
	}
	return append(append(dst, plainForm), plain...)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Decode returns the names in a blob. They do not alias it.
func Decode(blob []byte) ([]string, error) { return new(Decoder).decode(blob) }

// Decoder reuses its memory: the names that it returns are valid until its next call.
type Decoder struct {
	lengths []lengths
	text    []byte
	names   []string
}

type lengths struct{ shared, own int32 }

func (d *Decoder) decode(blob []byte) ([]string, error) {
	if len(blob) == 0 {
		return nil, nil
	}
	form, plain := blob[0], blob[1:]
	if form == zstdForm {
		buf := buffers.Get().(*[]byte)
		defer buffers.Put(buf)
		var err error
		if plain, err = decompressor.DecodeAll(plain, (*buf)[:0]); err != nil {
			return nil, fmt.Errorf("%w: a list of names: %w", codec.ErrCorrupt, err)
		}
		*buf = plain
	}
	r := codec.NewReader(plain)
	names := d.ReadPlain(r)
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

// ReadPlain reads what AppendPlain wrote.
func (d *Decoder) ReadPlain(r *codec.Reader) []string {
	n := r.Count()
	d.lengths = reuse.Resize(d.lengths, n)
	var total, owned, previous uint64
	for i := range d.lengths {
		shared, own := r.Uvarint(), r.Uvarint()
		if shared > previous || own > maxBytes || total+shared+own > maxBytes {
			r.Fail("a name's length")
			return nil
		}
		d.lengths[i], previous = lengths{int32(shared), int32(own)}, shared+own
		total += previous
		owned += own
	}
	own := r.Take(int(owned))
	if r.Err() != nil {
		return nil
	}
	d.names, d.text = reuse.Resize(d.names, n), slices.Grow(d.text[:0], int(total))
	text, last := d.text, ""
	for i, l := range d.lengths {
		start := len(text)
		text = append(append(text, last[:l.shared]...), own[:l.own]...)
		own = own[l.own:]
		// text has room for all, so it never moves, and no copy is needed.
		last = unsafe.String(unsafe.SliceData(text[start:]), len(text)-start)
		d.names[i] = last
	}
	return d.names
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
