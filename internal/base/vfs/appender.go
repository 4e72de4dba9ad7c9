package vfs

import (
	"io"
	"slices"
	"sync"
	"unsafe"
)

// Block is the unit of a direct write: of its offset, its length and its address in memory.
const Block = 4096

// Appender adds to the end of a file past the page cache, which saves a copy and the
// pages. It writes whole blocks, so the file ends in zeros, which the next write replaces.
type Appender struct {
	file File
	buf  []byte // the file from base on
	base int64
	head []byte // the first block, as it was last written
}

// NewAppender takes over the writing of f, which holds start, less than a block.
func NewAppender(f File, start []byte) *Appender {
	f.Direct()
	a := &Appender{file: f, head: aligned(Block)}
	copy(a.Extend(len(start)), start)
	return a
}

// spare has the memory of Appenders that were released.
var spare sync.Pool

// Release ends the use of the Appender and of all that Extend has returned. It leaves the file open.
func (a *Appender) Release() {
	spare.Put(new(a.buf[:0]))
	a.buf = nil
}

// Size is the length of the file once it is flushed, without the padding.
func (a *Appender) Size() int64 { return a.base + int64(len(a.buf)) }

// Extend adds n bytes, for the caller to fill. Flush reuses their memory.
func (a *Appender) Extend(n int) []byte {
	size := len(a.buf) + n
	if need := size + 2*Block; need > cap(a.buf) {
		a.grow(need)
	}
	a.buf = a.buf[:size]
	return a.buf[size-n : size : size]
}

func (a *Appender) grow(need int) {
	if need > 4*Block { // a file may stay nearly empty for long, and should then hold little
		if room, ok := spare.Get().(*[]byte); ok && cap(*room) >= need {
			a.buf = append(*room, a.buf...)
			return
		}
	}
	a.buf = append(aligned(need+max(need/4, min(need, 4<<20))), a.buf...)
}

// WriteDirect fills an empty file past the page cache, for data that is seldom read.
func WriteDirect(f File, data []byte) error {
	a := NewAppender(f, nil)
	defer a.Release()
	for piece := range slices.Chunk(data, SyncEvery) {
		copy(a.Extend(len(piece)), piece)
		if err := a.Flush(nil); err != nil {
			return err
		}
	}
	return f.Truncate(int64(len(data)))
}

// DirectReader reads a file past the page cache, for data that is read once. The zero value is ready, and keeps its memory.
type DirectReader struct{ buf []byte }

// Read returns up to n bytes at an offset of a file that may be Direct. They are valid until the next call.
// Like ReadAt, it returns an error if there are fewer.
func (r *DirectReader) Read(f io.ReaderAt, offset int64, n int) ([]byte, error) {
	skip := int(offset % Block)
	size := (skip + n + Block - 1) &^ (Block - 1)
	if size > cap(r.buf) {
		r.buf = aligned(max(size, min(2*cap(r.buf), SyncEvery)))
	}
	got, err := f.ReadAt(r.buf[:size], offset-int64(skip))
	if got >= skip+n {
		return r.buf[skip : skip+n], nil
	}
	return r.buf[skip:max(got, skip)], err
}

// aligned returns an empty slice with room for n bytes, at an address that a direct write takes.
func aligned(n int) []byte {
	room := make([]byte, n+Block)
	skip := -uintptr(unsafe.Pointer(&room[0])) % Block
	return room[skip:skip]
}

// WriteStart overwrites the bytes that the file started with. It must follow a Flush.
func (a *Appender) WriteStart(start []byte) error {
	if copy(a.head, start); a.base == 0 {
		copy(a.buf, start)
	}
	_, err := a.file.WriteAt(a.head, 0)
	return err
}

// Padded is the length of the file after a Flush with a trailer of that size.
func (a *Appender) Padded(trailer int) int64 {
	return (a.Size() + int64(trailer) + Block - 1) &^ (Block - 1)
}

// Flush writes what was added, then zeros, and trailer at the very end. That is at most a block.
func (a *Appender) Flush(trailer []byte) error {
	blocks := a.buf[:a.Padded(len(trailer))-a.base]
	clear(blocks[len(a.buf):])
	copy(blocks[len(blocks)-len(trailer):], trailer)
	if _, err := a.file.WriteAt(blocks, a.base); err != nil {
		return err
	}
	if a.base == 0 {
		a.head = append(a.head[:0], blocks[:Block]...)
	}
	whole := len(a.buf) &^ (Block - 1)
	a.base, a.buf = a.base+int64(whole), a.buf[:copy(a.buf, a.buf[whole:])]
	return nil
}
