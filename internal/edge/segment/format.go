package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"sync"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
)

// MaxFrame is the most bytes that one Append may add.
const MaxFrame = 256 << 20

const (
	frameHeader = 12                 // length and two checksums
	markSize    = codec.Overhead + 8 // a wrapped offset
	readAhead   = 1 << 20
	unbounded   = math.MaxInt64
)

var (
	fileFormat   = codec.Format{Name: "segment file", Magic: "TFSG", Version: 1}
	streamFormat = codec.Format{Name: "segment stream", Magic: "TFSS", Version: 1}
	recordFormat = codec.Format{Name: "segment record", Magic: "TFSE", Version: 3, Oldest: 1}
)

// appendMark appends an offset: a file's header, or a message on a stream.
func appendMark(dst []byte, f codec.Format, offset int64) []byte {
	return f.Wrap(dst, binary.LittleEndian.AppendUint64(nil, uint64(offset)))
}

func readMark(r io.Reader, f codec.Format) (int64, error) {
	var b [markSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return 0, err
	}
	body, err := f.Unwrap(b[:])
	if err != nil {
		return 0, err
	}
	offset := int64(binary.LittleEndian.Uint64(body))
	if offset < 0 {
		return 0, fmt.Errorf("%w: negative offset in a %s", codec.ErrCorrupt, f.Name)
	}
	return offset, nil
}

// trailer ends the padding of a write from a writer's stream. It stands in for a header
// that is damaged: the copy is synced up to from, and is being written up to to.
type trailer struct{ from, to int64 }

// A trailer follows a blank frame header, so the frames are seen to end. Its checksum is tied to the
// segment, like a frame's, since a sender's bytes can stand in its place.
const trailerSize = 2 * (8 + 4)

func (t trailer) bytes(id ID) []byte {
	b := make([]byte, frameHeader, frameHeader+trailerSize)
	for _, offset := range []int64{t.from, t.to} {
		b = binary.LittleEndian.AppendUint64(b, uint64(offset))
		b = binary.LittleEndian.AppendUint32(b, headerSum(id, ^t.to, b[len(b)-8:]))
	}
	return b
}

// readTrailer reports whether a file of that size ends in a trailer.
func readTrailer(file io.ReaderAt, id ID, size int64) (trailer, bool, error) {
	b := make([]byte, trailerSize)
	if size < markSize+trailerSize {
		return trailer{}, false, nil
	} else if _, err := file.ReadAt(b, size-trailerSize); err != nil {
		return trailer{}, false, err
	}
	t := trailer{int64(binary.LittleEndian.Uint64(b)), int64(binary.LittleEndian.Uint64(b[trailerSize/2:]))}
	return t, bytes.Equal(b, t.bytes(id)[frameHeader:]), nil
}

// headerSum ties a frame's length and checksum to its place, so that neither
// zeros nor a block left by another file can pass for a frame.
func headerSum(id ID, offset int64, header []byte) uint32 {
	return codec.Checksum(header[:8]) ^ uint32(xxh3.HashStringSeed(string(id), uint64(offset)))
}

// sealFrame fills in the header that frame starts with.
func sealFrame(id ID, offset int64, frame []byte) {
	payload := frame[frameHeader:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], codec.Checksum(payload))
	binary.LittleEndian.PutUint32(frame[8:], headerSum(id, offset, frame))
}

// frameSize is the size of the frame whose header b starts with.
func frameSize(b []byte) int64 { return frameHeader + int64(binary.LittleEndian.Uint32(b)) }

func hasHeader(id ID, offset int64, b []byte) bool {
	return len(b) >= frameHeader && binary.LittleEndian.Uint32(b[8:]) == headerSum(id, offset, b) &&
		frameSize(b) <= frameHeader+MaxFrame
}

// intactPrefix is how many bytes of b, which starts at offset, are whole frames
// with the right checksums.
func intactPrefix(id ID, offset int64, b []byte) int {
	n := 0
	for rest := b; hasHeader(id, offset+int64(n), rest); rest = b[n:] {
		size := frameSize(rest)
		if size > int64(len(rest)) || binary.LittleEndian.Uint32(rest[4:]) != codec.Checksum(rest[frameHeader:size]) {
			break
		}
		n += int(size)
	}
	return n
}

var readBuffers = sync.Pool{New: func() any { return new([readAhead]byte) }}

// readRuns yields the bytes [from, to) of a copy's file as runs of whole,
// verified frames, each valid until the next. A bad frame, or the end of the
// file, gives an error that wraps codec.ErrCorrupt.
func readRuns(file io.ReaderAt, id ID, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		buffer := readBuffers.Get().(*[readAhead]byte)
		defer readBuffers.Put(buffer)
		for size := int64(readAhead); from < to; {
			b := buffer[:min(readAhead, to-from)]
			if size > readAhead {
				b = make([]byte, size)
			}
			got, err := file.ReadAt(b, markSize+from)
			if err != nil && !errors.Is(err, io.EOF) {
				yield(nil, err)
				return
			}
			switch n := intactPrefix(id, from, b[:got]); {
			case n > 0:
				if !yield(b[:n:n], nil) {
					return
				}
				from += int64(n)
				size = readAhead
			case got == len(b) && hasHeader(id, from, b) && frameSize(b) > int64(got) && frameSize(b) <= to-from:
				size = frameSize(b)
			default:
				yield(nil, fmt.Errorf("%w: segment %s has no intact frame at offset %d", codec.ErrCorrupt, id, from))
				return
			}
		}
	}
}
