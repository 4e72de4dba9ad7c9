package vfs

import "unsafe"

// Block is the unit of a direct write: of its offset, its length and its address in memory.
const Block = 4096

// Appender adds to the end of a file past the page cache, which saves a copy and the
// pages. It writes whole blocks, so the file ends in zeros, which the next write replaces.
type Appender struct {
	file File
	buf  []byte // the file from base on
	base int64
}

// NewAppender takes over the writing of f, which holds start, less than a block.
func NewAppender(f File, start []byte) *Appender {
	f.Direct()
	a := &Appender{file: f}
	copy(a.Extend(len(start)), start)
	return a
}

// Size is the length of the file once it is flushed, without the padding.
func (a *Appender) Size() int64 { return a.base + int64(len(a.buf)) }

// Extend adds n bytes, for the caller to fill. Flush reuses their memory.
func (a *Appender) Extend(n int) []byte {
	size := len(a.buf) + n
	if need := size + 2*Block; need > cap(a.buf) {
		room := make([]byte, need+need/4+Block)
		skip := -uintptr(unsafe.Pointer(&room[0])) % Block
		a.buf = append(room[skip:skip], a.buf...)
	}
	a.buf = a.buf[:size]
	return a.buf[size-n : size : size]
}

// SetStart notes that the file's first bytes were overwritten, since Flush writes its first block again until that is full.
func (a *Appender) SetStart(start []byte) {
	if a.base == 0 {
		copy(a.buf, start)
	}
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
	whole := len(a.buf) &^ (Block - 1)
	a.base, a.buf = a.base+int64(whole), a.buf[:copy(a.buf, a.buf[whole:])]
	return nil
}
