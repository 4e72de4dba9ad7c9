// Package scratch holds large data that waits for a commit, and that can be made again if the node dies.
//
// A node keeps a fixed amount of it in memory, and moves the rest to its own disk. Those files are never synced, have checksums,
// and are deleted when the node starts. Put does not wait for a write: data stays in memory until it is written, and for good if it cannot be.
package scratch

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/vfs"
)

const (
	dir = "scratch"
	// distrustFor is how long nothing more is written to a disk that has failed, so that the work succeeds when it is done again.
	distrustFor = 10 * time.Minute
	// readWithin is how long a commit waits for a read, before the data counts as lost and is made again.
	readWithin = 15 * time.Second
	// hungAfter is how long one write may take on a disk that is only slow.
	hungAfter = 10 * time.Second
)

// Space is one node's scratch data. It is safe for concurrent use. A nil Space keeps everything in memory.
type Space struct {
	disk   vfs.FS
	memory int64
	room   func() int64

	inMemory, onDisk atomic.Int64
	queued           atomic.Int64
	writing          atomic.Pointer[time.Time] // when the latest write began, until one ends
	failed           atomic.Pointer[time.Time] // when data last could not be written or read back
	hung             atomic.Int64              // reads that are past readWithin
}

// New returns a Space that keeps so many bytes in memory. It writes to the disk only while room says that there is some to spare.
func New(disk vfs.FS, memory int64, room func() int64) *Space {
	return &Space{disk: disk, memory: memory, room: room}
}

// Clear deletes the files of an earlier run. Call it before any File is used.
func (s *Space) Clear() error {
	files, err := s.disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, f := range files {
		err = errors.Join(err, s.disk.Remove(path.Join(dir, f.Name)))
	}
	return err
}

// OnDisk is the size of all files.
func (s *Space) OnDisk() int64 { return s.onDisk.Load() }

// Behind reports whether more data waits to be written than the Space may keep in memory. Those who
// can should then wait before they add more. A disk that hangs is not worth waiting for.
func (s *Space) Behind() bool {
	return s != nil && s.queued.Load() > s.memory && !s.hangs()
}

func (s *Space) hangs() bool {
	began := s.writing.Load()
	return began != nil && time.Since(*began) > hungAfter
}

// Room is how many more bytes the disk can be expected to take.
func (s *Space) Room() int64 {
	if s == nil || !s.canWrite(0) || s.hangs() {
		return 0
	}
	return s.room()
}

func (s *Space) canWrite(bytes int64) bool {
	failed := s.failed.Load()
	return s.room() > bytes && s.hung.Load() == 0 && (failed == nil || time.Since(*failed) > distrustFor)
}

// File is pieces of data that are given up together. It is safe for concurrent use.
type File struct {
	space *Space

	mu      sync.Mutex
	users   int      // its owner until Close, its writer, and each open reader
	closed  bool     // by its owner
	kept    int64    // of the space's memory
	queue   []*entry // to be written
	writing bool
	name    string
	handle  vfs.File // nil until the first write, and after the last user
	size    int64
	added   int64 // by Put, in all
}

// NewFile returns an empty File, which must be closed.
func (s *Space) NewFile() *File { return &File{space: s, users: 1} }

// Put adds data, which must not be changed afterwards.
func (f *File) Put(data []byte) Piece {
	p, s, n := Of(data), f.space, int64(len(data))
	p.entry.file = f
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.added += n; s == nil || f.closed || n == 0 {
		return p
	}
	if s.inMemory.Load()+n <= s.memory {
		f.kept += n
		s.inMemory.Add(n)
		return p
	}
	s.queued.Add(n)
	if f.queue = append(f.queue, p.entry); !f.writing {
		f.writing = true
		f.users++
		go f.writeQueue()
	}
	return p
}

// OnDisk is how many of the file's bytes have left the memory.
func (f *File) OnDisk() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.size
}

// InMemory is how many have not.
func (f *File) InMemory() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.added - f.size
}

// Close gives up the pieces. A reader that is open can still read them all.
func (f *File) Close() {
	f.mu.Lock()
	again := f.closed
	f.closed = true
	f.mu.Unlock()
	if !again {
		f.release()
	}
}

// hold keeps the file until release, unless it is gone already.
func (f *File) hold() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.users > 0 {
		f.users++
	}
	return f.users > 0
}

func (f *File) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.users--; f.users > 0 || f.space == nil {
		return
	}
	s, handle, name, size := f.space, f.handle, f.name, f.size
	s.inMemory.Add(-f.kept)
	if f.handle = nil; handle != nil {
		go func() { // the disk may hang
			if err := errors.Join(handle.Close(), s.disk.Remove(name)); err != nil {
				slog.Warn("A scratch file stays until the node restarts", "file", name, "error", err)
			}
			s.onDisk.Add(-size)
		}()
	}
}

// writeQueue moves entries to the disk until none waits. Only it changes the file's handle and size while it runs.
func (f *File) writeQueue() {
	defer f.release()
	for {
		f.mu.Lock()
		queue, closed := f.queue, f.closed
		f.queue, f.writing = nil, len(queue) > 0
		f.mu.Unlock()
		if len(queue) == 0 {
			return
		}
		for _, e := range queue {
			if s := f.space; !closed && s.canWrite(int64(e.size)) {
				if err := f.write(e); err != nil {
					slog.Warn("Data that waits for a commit stays in memory", "error", err)
					s.failed.Store(new(time.Now()))
				}
			}
			f.space.queued.Add(-int64(e.size))
		}
	}
}

func (f *File) write(e *entry) error {
	s, data := f.space, *e.data.Load()
	s.writing.Store(new(time.Now()))
	defer s.writing.Store(nil)
	if f.handle == nil {
		name := path.Join(dir, rand.Text())
		if err := s.disk.MkdirAll(dir); err != nil {
			return err
		}
		handle, err := s.disk.Create(name)
		if err != nil {
			return err
		}
		f.name, f.handle = name, handle
	}
	if _, err := f.handle.WriteAt(data, f.size); err != nil {
		return fmt.Errorf("write %s: %w", f.name, err)
	}
	if end := f.size + int64(len(data)); end/vfs.SyncEvery > f.size/vfs.SyncEvery {
		f.handle.WriteBack()
	}
	e.offset, e.sums = f.size, checksums(data)
	e.data.Store(nil)
	s.onDisk.Add(int64(len(data)))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.size += int64(len(data))
	return nil
}
