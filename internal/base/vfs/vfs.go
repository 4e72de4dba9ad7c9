// Package vfs is the small file system that every durable write goes through, so
// that tests can crash it, fill it and make it fail.
//
// Names are slash-separated and relative to the root, which is ".". Written bytes
// survive a power loss only after File.Sync, and a created, renamed or removed
// name only after SyncDir of its directory. A missing file gives fs.ErrNotExist
// and a full disk syscall.ENOSPC, both through errors.Is.
package vfs

import (
	"errors"
	"io"
	"path"
	"slices"
)

// FS is one node's disk. It is safe for concurrent use.
type FS interface {
	// Create opens an empty file for writing and reading, truncating any old one.
	Create(name string) (File, error)
	// Open opens a file for reading.
	Open(name string) (File, error)
	// Append opens an existing file for writing and reading. Write starts at its end.
	Append(name string) (File, error)
	// Remove deletes a file. Open handles can still read it.
	Remove(name string) error
	// Rename atomically replaces the file to with the file from.
	Rename(from, to string) error
	// List returns a directory's entries, sorted by name.
	List(dir string) ([]Info, error)
	// MkdirAll durably creates a directory and its parents.
	MkdirAll(dir string) error
	// SyncDir makes the names in dir durable.
	SyncDir(dir string) error
	// Space returns the free and the total bytes of the disk.
	Space() (free, total int64, err error)
}

// File is an open file. ReadAt may run beside any other call.
type File interface {
	io.Writer
	io.WriterAt
	io.ReaderAt
	io.Closer
	// Truncate sets the size, and makes the next Write start there.
	Truncate(size int64) error
	// Sync makes what was written durable. After a failure those bytes may be gone
	// for good, even if a later Sync succeeds.
	Sync() error
	Size() (int64, error)
	// Named fails with fs.ErrNotExist if the file has been deleted or replaced since it was opened.
	Named() error
	// Evict drops the synced bytes from the page cache, so that the next reads test the disk.
	Evict() error
	// WriteBack starts to move what was written to the disk, and promises nothing. Left to itself, the kernel
	// writes half a minute's worth at once, and every sync on that disk waits behind it.
	WriteBack()
	// Direct makes reads and writes bypass the page cache, where the file system allows it. Writes
	// still need Sync. Only an Appender writes to such a file, and only a DirectReader reads from it.
	Direct()
}

// Info describes a directory entry.
type Info struct {
	Name string // without the directory
	Size int64
	Dir  bool
}

// TempSuffix ends the name of the file that an interrupted WriteAtomic leaves behind.
const TempSuffix = ".tmp"

// WriteAtomic durably replaces the file name with the parts, joined. After a crash
// it holds the old or the new content. Calls for one name must not overlap.
func WriteAtomic(fs FS, name string, parts ...[]byte) error {
	return Replace(fs, name, func(f File) error { return writeParts(f, parts) })
}

// Replace is WriteAtomic for what write puts in a new file.
func Replace(fs FS, name string, write func(File) error) error {
	temp := name + TempSuffix
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fs.Rename(temp, name)
	}
	if err != nil {
		_ = fs.Remove(temp) // only frees the space early
		return err
	}
	return fs.SyncDir(path.Dir(name))
}

// SyncEvery bounds what one sync of a large file takes, as the syncs of other files wait behind it.
const SyncEvery = 1 << 20

func writeParts(f File, parts [][]byte) error {
	for _, part := range parts {
		for piece := range slices.Chunk(part, SyncEvery) {
			_, err := f.Write(piece)
			if err == nil && len(piece) == SyncEvery {
				err = f.Sync()
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadFile returns a whole file.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), b)
	return b, err
}

// Evict is File.Evict for a file that is not open. A scrub calls it first.
func Evict(fs FS, name string) error {
	f, err := fs.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Evict(), f.Close())
}
