package scratch

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// ErrLost means that a piece cannot be read back, so its data must be made again. It says nothing against the data itself.
var ErrLost = errors.New("scratch data is lost")

// ErrDamaged is an ErrLost for which the disk is to blame. Any other piece was given up.
var ErrDamaged = fmt.Errorf("%w on the disk", ErrLost)

var errHung = fmt.Errorf("the disk has left a read unanswered for %s", readWithin)

const blockBytes = 8 << 10 // for each checksum

// entry is what one Put added.
type entry struct {
	file *File                  // nil if it is only ever in memory
	data atomic.Pointer[[]byte] // nil once it is on the disk
	size int

	// These are set before data is cleared.
	offset int64
	sums   []uint32
}

func checksums(data []byte) (sums []uint32) {
	for block := range slices.Chunk(data, blockBytes) {
		sums = append(sums, codec.Checksum(block))
	}
	return sums
}

// Piece is some bytes that never change, in memory or on the disk. The zero value is empty.
type Piece struct {
	entry    *entry
	from, to int
}

// Of returns a piece that stays in memory.
func Of(data []byte) Piece {
	e := &entry{size: len(data)}
	e.data.Store(&data)
	return Piece{e, 0, len(data)}
}

// Len is the number of bytes.
func (p Piece) Len() int { return p.to - p.from }

// Slice returns a part of the piece, as a slice expression would.
func (p Piece) Slice(from, to int) Piece { return Piece{p.entry, p.from + from, p.from + to} }

// Bytes returns the piece's bytes, which must not be changed. Its only error is ErrLost.
func (p Piece) Bytes() ([]byte, error) { return p.BytesIn(new([]byte)) }

// BytesIn is Bytes with memory to read into, which it enlarges if need be. The result is valid until that is used again.
func (p Piece) BytesIn(memory *[]byte) ([]byte, error) {
	if p.Len() == 0 {
		return nil, nil
	}
	e := p.entry
	if data := e.data.Load(); data != nil {
		return (*data)[p.from:p.to:p.to], nil
	}
	f := e.file
	if !f.hold() {
		return nil, fmt.Errorf("%w: it was given up", ErrLost)
	}
	defer f.release()
	first, end := p.from/blockBytes, (p.to+blockBytes-1)/blockBytes
	*memory = reuse.Resize(*memory, min(end*blockBytes, e.size)-first*blockBytes)
	b := *memory
	err := f.read(e.offset+int64(first*blockBytes), b)
	if errors.Is(err, errHung) {
		*memory = nil // the read may still write to it
	}
	if err != nil || !slices.Equal(checksums(b), e.sums[first:end]) {
		f.space.failed.Store(new(time.Now()))
		return nil, errors.Join(fmt.Errorf("%w: %s does not read as it was written", ErrDamaged, f.name), err)
	}
	return b[p.from-first*blockBytes:][:p.Len():p.Len()], nil
}

// read returns part of a file that the caller holds. It gives up on a disk that hangs, and does not ask it again until it has answered.
func (f *File) read(offset int64, b []byte) error {
	if f.space.hung.Load() > 0 {
		return errHung
	}
	done := make(chan struct{})
	var err error
	f.hold()
	go func() {
		_, err = io.ReadFull(io.NewSectionReader(f.handle, offset, int64(len(b))), b)
		f.release()
		close(done)
	}()
	select {
	case <-done:
		return err
	case <-time.After(readWithin):
		f.space.hung.Add(1)
		go func() { <-done; f.space.hung.Add(-1) }()
		return errHung
	}
}

// Content is the pieces of one file, in order.
type Content []Piece

// Len is the number of bytes.
func (c Content) Len() (n int64) {
	for _, p := range c {
		n += int64(p.Len())
	}
	return n
}

// Slice returns the content between two offsets, which may be past its end.
func (c Content) Slice(from, to int64) (part Content) {
	for _, p := range c {
		n := int64(p.Len())
		if max(from, 0) < min(to, n) {
			part = append(part, p.Slice(int(max(from, 0)), int(min(to, n))))
		}
		from, to = from-n, to-n
	}
	return part
}

// Bytes returns a copy of all the pieces. Its only error is ErrLost.
func (c Content) Bytes() ([]byte, error) {
	all := make([]byte, 0, c.Len())
	for _, p := range c {
		data, err := p.Bytes()
		if err != nil {
			return nil, err
		}
		all = append(all, data...)
	}
	return all, nil
}

// Open returns a reader that has only one piece in memory at a time. It must be closed, and reads on after the pieces' Files are.
func (c Content) Open() io.ReadCloser {
	r := &reader{rest: c}
	var held []*File
	for _, p := range c {
		if p.Len() > 0 && p.entry.file != nil && !slices.Contains(held, p.entry.file) && p.entry.file.hold() {
			held = append(held, p.entry.file)
		}
	}
	r.close = sync.OnceFunc(func() {
		for _, f := range held {
			f.release()
		}
	})
	return r
}

type reader struct {
	at     []byte
	memory []byte
	rest   Content
	close  func()
}

func (r *reader) Read(b []byte) (_ int, err error) {
	for len(r.at) == 0 {
		if len(r.rest) == 0 {
			return 0, io.EOF
		}
		if r.at, err = r.rest[0].BytesIn(&r.memory); err != nil {
			return 0, err
		}
		r.rest = r.rest[1:]
	}
	n := copy(b, r.at)
	r.at = r.at[n:]
	return n, nil
}

func (r *reader) Close() error {
	r.close()
	return nil
}
