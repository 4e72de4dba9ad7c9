package vfs

import (
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// blockSize is the unit of a disk's counts. Bsize is only the best size to write.
func blockSize(s *syscall.Statfs_t) uint64 { return uint64(s.Frsize) }

func (f osFile) Direct() { f.setFlags(unix.O_DIRECT) }

func (f osFile) setFlags(flags int) {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags) // if it is refused, writes go through the page cache
}

// WriteAt gives up direct writes on a file system that takes the flag, but not our Block.
func (f osFile) WriteAt(b []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(b, offset)
	if errors.Is(err, syscall.EINVAL) {
		f.setFlags(0)
		return f.File.WriteAt(b, offset)
	}
	return n, err
}

// ReadAt gives up direct reads likewise.
func (f osFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if errors.Is(err, syscall.EINVAL) {
		f.setFlags(0)
		return f.File.ReadAt(b, offset)
	}
	return n, err
}

// Sync leaves out the file's times, for which a file system would write its journal or the inode once more.
func (f osFile) Sync() error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fdatasync(int(fd))
		}
	})
	if err = cmp.Or(closed, err); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) Evict() error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

func (f osFile) WriteBack() {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // if it fails, the kernel writes them later
}
