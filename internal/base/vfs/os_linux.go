package vfs

import (
	"errors"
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

func (f osFile) Evict() error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
