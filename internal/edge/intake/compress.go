package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// Encoding is how a body is compressed. The numbers may be stored.
type Encoding uint8

// The encodings.
const (
	Identity Encoding = iota
	Gzip
	Zstd
)

var encodingNames = [...]string{Identity: "identity", Gzip: "gzip", Zstd: "zstd"}

func (e Encoding) String() string { return encodingNames[e] }

func parseEncoding(name string) (Encoding, error) {
	switch strings.ToLower(name) {
	case "", "identity", "none":
		return Identity, nil
	case "gzip", "x-gzip":
		return Gzip, nil
	case "zstd":
		return Zstd, nil
	}
	return 0, unsupported.errorf("the encoding %.40q is not supported: use gzip, zstd or none", name)
}

// Protobuf lends fn the request decompressed, which may be r.Body itself.
func (r Request) Protobuf(fn func([]byte) error) error {
	if int(r.Encoding) >= len(encodingNames) {
		return unsupported.errorf("encoding %d is unknown", r.Encoding)
	}
	l := lease{budget: &budget{limit: math.MaxInt64}}
	defer l.release()
	body, err := l.decompress(r.Encoding, r.Body, MaxRequestBytes)
	if err != nil {
		return err
	}
	return fn(body)
}

// decompress returns src decompressed into memory of the lease's, or src itself.
// It starts with the size that src declares, which is only a hint.
func (l *lease) decompress(e Encoding, src []byte, limit int) ([]byte, error) {
	if e == Identity || len(src) == 0 {
		return src, nil
	}
	into, size := gunzip, gzipSize(src)
	if e == Zstd {
		into, size = unzstd, zstdSize(src)
	}
	if size == 0 || size > uint64(limit) {
		size = 16 * uint64(len(src))
	}
	for room := int(min(size, uint64(limit))); ; {
		buf, err := l.buffer(room)
		if err != nil {
			return nil, err
		}
		room = min(len(buf), limit)
		n, err := into(buf[:room:room], src)
		switch {
		case err == nil:
			return buf[:n], nil
		case !errors.Is(err, io.ErrShortBuffer):
			return nil, malformed.errorf("the body is not valid %v: %v", e, err)
		case room == limit:
			return nil, tooLarge.errorf("the body is over %d MiB after decompression; send smaller batches", (limit+1<<20-1)>>20)
		}
		l.free(buf)
		room = min(4*room, limit)
	}
}

func isGzip(b []byte) bool { return bytes.HasPrefix(b, []byte{0x1f, 0x8b}) }

// gzipSize is the size that src claims for its last member, within what is possible.
func gzipSize(src []byte) uint64 {
	const bestRatio = 1032
	if len(src) < 4 {
		return 0
	}
	return min(uint64(binary.LittleEndian.Uint32(src[len(src)-4:])), bestRatio*uint64(len(src)))
}

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// gunzip fills dst, and returns io.ErrShortBuffer if that is not enough.
func gunzip(dst, src []byte) (n int, err error) {
	r, in := gzipReaders.Get().(*gzip.Reader), bytes.NewBuffer(src) // the library reads a Buffer's bytes in place
	defer gzipReaders.Put(r)
	defer func() { *in = bytes.Buffer{} }() // so that the pool does not hold src
	for err = r.Reset(in); err == nil && n <= len(dst); {
		room := dst[n:]
		if len(room) == 0 {
			room = make([]byte, 1) // to tell a buffer that just fits from one that is short
		}
		var got int
		got, err = r.Read(room)
		n += got
	}
	switch {
	case n > len(dst):
		return 0, io.ErrShortBuffer
	case errors.Is(err, io.EOF):
		return n, nil
	}
	return 0, err
}

func zstdSize(src []byte) uint64 {
	var h zstd.Header
	if h.Decode(src) != nil {
		return 0
	}
	return h.FrameContentSize
}

var zstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
})

// unzstd fills dst, and returns io.ErrShortBuffer if that is not enough.
func unzstd(dst, src []byte) (int, error) {
	d, err := zstdDecoder()
	if err != nil {
		return 0, err
	}
	out, err := d.DecodeAll(src, dst[:0])
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || len(out) > len(dst) {
		return 0, io.ErrShortBuffer
	}
	return copy(dst, out), err
}
