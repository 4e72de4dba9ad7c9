package vfs

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
	"unsafe"
)

// inode is a file of a Mem. Its lock is the Mem's.
type inode struct {
	data     []byte
	durable  []byte
	unsynced []change
	rotten   []int64 // offsets of damage that the page cache still hides
}

func (n *inode) flip(offset int64) {
	for _, b := range [][]byte{n.data, n.durable} {
		if offset < int64(len(b)) {
			b[offset] ^= 4
		}
	}
}

// change is a write of data at offset, or a truncation to offset.
type change struct {
	offset   int64
	data     []byte
	truncate bool
}

func (c change) size(old int) int {
	if c.truncate {
		return int(c.offset)
	}
	return max(old, int(c.offset)+len(c.data))
}

func (c change) apply(b []byte) []byte {
	size := c.size(len(b))
	b = append(b, make([]byte, max(size-len(b), 0))...)[:size]
	copy(b[c.offset:], c.data)
	return b
}

// sector is the unit that a disk overwrites atomically.
const sector = 512

// crash keeps some of the first unsynced changes, each whole or torn. keep(n) picks
// from [0, n).
func (n *inode) crash(keep func(int) int) {
	for _, c := range n.unsynced[:keep(len(n.unsynced)+1)] {
		if keep(3) == 0 {
			end := c.offset + int64(keep(len(c.data)+1))
			if end < int64(len(n.durable)) {
				end = max(c.offset, end-end%sector)
			}
			c.data = c.data[:end-c.offset]
		}
		n.durable = c.apply(n.durable)
	}
	n.data, n.unsynced = slices.Clone(n.durable), nil
}

type memFile struct {
	fs       *Mem
	name     string
	inode    *inode
	boot     int
	pos      int64
	writable bool
	direct   bool
	closed   bool
}

func (f *memFile) do(op Op, call func() error) error {
	return f.fs.do(op, f.name, func(string) error {
		if f.closed || f.boot != f.fs.boot {
			return fs.ErrClosed
		}
		return call()
	})
}

func (f *memFile) change(c change) error {
	if !f.writable {
		return syscall.EBADF
	}
	if f.direct && !c.truncate && (c.offset|int64(len(c.data))|int64(uintptr(unsafe.Pointer(unsafe.SliceData(c.data)))))%Block != 0 {
		return syscall.EINVAL
	}
	n := f.inode
	growth := int64(c.size(len(n.data)) - len(n.data))
	if growth > 0 && f.fs.used+growth > f.fs.capacity {
		return syscall.ENOSPC
	}
	f.fs.used += growth
	c.data = slices.Clone(c.data)
	n.data, n.unsynced = c.apply(n.data), append(n.unsynced, c)
	return nil
}

func (f *memFile) Named() error {
	return f.do(OpOpen, func() error {
		if f.fs.files[f.name] != f.inode {
			return syscall.ENOENT
		}
		return nil
	})
}

func (f *memFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.pos)
	f.pos += int64(n)
	return n, err
}

func (f *memFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.do(OpWrite, func() error { return f.change(change{offset: offset, data: b}) }); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (f *memFile) Truncate(size int64) error {
	f.pos = size
	return f.do(OpWrite, func() error { return f.change(change{offset: size, truncate: true}) })
}

func (f *memFile) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, func() error {
		n = copy(b, f.inode.data[min(offset, int64(len(f.inode.data))):])
		return nil
	})
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}

func (f *memFile) Sync() error {
	n := f.inode
	err := f.do(OpSync, func() error {
		for _, c := range n.unsynced {
			n.durable = c.apply(n.durable)
		}
		n.unsynced = nil
		return nil
	})
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if err != nil && !f.closed && f.boot == f.fs.boot {
		n.unsynced = nil
	}
	return err
}

func (f *memFile) Size() (size int64, err error) {
	err = f.do(OpRead, func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *memFile) Evict() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	n := f.inode
	for _, offset := range n.rotten {
		n.flip(offset)
	}
	n.rotten = nil
	return nil
}

func (f *memFile) Direct() { f.direct = true }

func (f *memFile) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}

func (*memFile) WriteBack() {}
