package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/gunzip"
)

// Encoding is how a body is compressed. The numbers may be stored.
type Encoding uint8

// The encodings.
const (
	Identity Encoding = iota
	Gzip
	Zstd
	Zlib
	Snappy
)

var encodings = [...]struct {
	name string
	room func(src []byte) uint64            // that src says it needs, or 0
	into func(dst, src []byte) (int, error) // returns io.ErrShortBuffer if dst is not enough
}{
	Identity: {name: "identity"},
	Gzip:     {"gzip", gzipSize, gunzip.Into},
	Zstd:     {"zstd", zstdSize, unzstd},
	Zlib:     {"deflate", func([]byte) uint64 { return 0 }, unzlib},
	Snappy:   {"snappy", snappySize, unsnappy},
}

func (e Encoding) String() string { return encodings[e].name }

func parseEncoding(name string) (Encoding, error) {
	switch strings.ToLower(name) {
	case "", "identity", "none":
		return Identity, nil
	case "gzip", "x-gzip":
		return Gzip, nil
	case "zstd":
		return Zstd, nil
	case "deflate", "zlib": // HTTP and gRPC both mean zlib by "deflate"
		return Zlib, nil
	case "snappy", "x-snappy-framed":
		return Snappy, nil
	}
	return 0, unsupported.errorf("the encoding %.40q is not supported: use gzip, zstd, snappy, deflate or none", name)
}

// Protobuf lends fn the request decompressed, which may be r.Body itself.
func (r Request) Protobuf(fn func([]byte) error) error {
	if int(r.Encoding) >= len(encodings) {
		return unsupported.errorf("encoding %d is unknown", r.Encoding)
	}
	l := lease{budget: new(budget)}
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
	size := encodings[e].room(src)
	if size == 0 || size > uint64(limit) {
		size = 16 * uint64(len(src))
	}
	for room := int(min(size, uint64(limit))); ; {
		buf, err := l.buffer(room)
		if err != nil {
			return nil, err
		}
		room = min(len(buf), limit)
		n, err := encodings[e].into(buf[:room:room], src)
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

// gzipSize is the size that src claims for its last member, within what is possible, and some slack.
func gzipSize(src []byte) uint64 {
	const bestRatio = 1032
	if len(src) < 4 {
		return 0
	}
	return min(uint64(binary.LittleEndian.Uint32(src[len(src)-4:])), bestRatio*uint64(len(src))) + gunzip.Slack
}

// unzlib reads streams until src ends, as the others do.
func unzlib(dst, src []byte) (n int, _ error) {
	for in := bytes.NewBuffer(src); in.Len() > 0; {
		r, err := zlib.NewReader(in)
		if err != nil {
			return 0, err
		}
		more, err := codec.ReadInto(dst[n:], r)
		if n += more; err != nil {
			return 0, err
		}
	}
	return n, nil
}

// isSnappyStream tells snappy's two forms apart. Collectors send either under the one name.
func isSnappyStream(src []byte) bool { return bytes.HasPrefix(src, []byte("\xff\x06\x00\x00sNaPpY")) }

func snappySize(src []byte) uint64 {
	const bestRatio = 32
	if isSnappyStream(src) {
		return 0
	}
	size, _ := binary.Uvarint(src)
	return min(size, bestRatio*uint64(len(src)))
}

var snappyReaders = sync.Pool{New: func() any { return snappy.NewReader(nil) }}

func unsnappy(dst, src []byte) (int, error) {
	if isSnappyStream(src) {
		r := snappyReaders.Get().(*snappy.Reader)
		defer snappyReaders.Put(r)
		defer r.Reset(nil)
		r.Reset(bytes.NewReader(src))
		return codec.ReadInto(dst, r)
	}
	if size, _ := binary.Uvarint(src); size > uint64(len(dst)) {
		return 0, io.ErrShortBuffer
	}
	out, err := snappy.Decode(dst, src)
	return len(out), err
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
