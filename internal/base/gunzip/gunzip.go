// Package gunzip decompresses gzip from one buffer to another.
//
// Inflating is a large part of an edge's work, so the usual body takes a path of our own, which
// decodes many parts of a block at once: by vectors if the processor has AVX-512, and otherwise
// by lanes. Whatever that path does not take goes to the library, which alone says what is an error.
// journal/gunzip.md has the figures.
package gunzip

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/gzip"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// Slack is the room that the fast path needs after its output, since its copies run over.
const Slack = 512

var (
	inflaters reuse.Pool[inflater]
	readers   = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

// Into decompresses all members of src into dst, and returns their size. It may
// write to any of dst, and returns io.ErrShortBuffer if that is not enough.
func Into(dst, src []byte) (int, error) {
	f := inflaters.Get()
	defer inflaters.Put(f)
	if n, ok := f.member(dst, src); ok {
		return n, nil
	}
	return byLibrary(dst, src)
}

func byLibrary(dst, src []byte) (int, error) {
	r, in := readers.Get().(*gzip.Reader), bytes.NewBuffer(src) // the library reads a Buffer's bytes in place
	defer readers.Put(r)
	defer func() { *in = bytes.Buffer{} }() // so that the pool does not hold src
	if err := r.Reset(in); err != nil {
		return 0, err
	}
	return codec.ReadInto(dst, r)
}
