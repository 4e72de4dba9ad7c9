package vfs

import (
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A commit deletes gigabytes at once. While a file system frees and discards that much, syncs on it take 100 ms.
// So a large file loses its name at once, and its blocks a few at a time. If the process ends first, the kernel frees the rest.
// journal/quiet-disk.md has the figures.

const (
	freeStep = 8 << 20
	restFor  = 4 // times as long as a step took
	// A disk with less than this really free gets its blocks back at once, since Space has counted them already.
	leastFree = 1 << 30
	// So does a disk that is too slow to keep up.
	freeWithin = 30 * time.Second
)

// freeing is the files that have no name and still have blocks.
var freeing struct {
	sync.Mutex
	files []*nameless // a goroutine works on the first
}

type nameless struct {
	*os.File
	disk syscall.Fsid
	due  time.Time
	left int64 // bytes of blocks; freeing's lock guards it
}

func remove(path string) error {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || info.Size() <= freeStep {
		return os.Remove(path)
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return os.Remove(path)
	}
	if err = os.Remove(path); err != nil || !freeSlowly(f) {
		_ = f.Close() // nothing was written
	}
	return err
}

// freeSlowly takes over a deleted file, unless someone can still read it or its disk is short of room.
func freeSlowly(f *os.File) bool {
	var stat syscall.Stat_t
	disk, roomy := roomOn(f)
	if !roomy || syscall.Fstat(int(f.Fd()), &stat) != nil || stat.Nlink > 0 {
		return false
	}
	// The kernel grants this lease only to a file's one handle.
	for _, lease := range [...]int{unix.F_WRLCK, unix.F_UNLCK} {
		if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, lease); err != nil {
			return false
		}
	}
	freeing.Lock()
	defer freeing.Unlock()
	if freeing.files = append(freeing.files, &nameless{f, disk, time.Now().Add(freeWithin), min(stat.Size, stat.Blocks*512)}); len(freeing.files) == 1 {
		go freeAll(freeing.files[0])
	}
	return true
}

func roomOn(f *os.File) (disk syscall.Fsid, roomy bool) {
	var s syscall.Statfs_t
	err := syscall.Fstatfs(int(f.Fd()), &s)
	return s.Fsid, err == nil && s.Bavail*blockSize(&s) >= leastFree
}

func freeAll(f *nameless) {
	for f != nil {
		size, began := max(f.left-freeStep, 0), time.Now()
		if _, roomy := roomOn(f.File); roomy && began.Before(f.due) && f.Truncate(size) == nil {
			time.Sleep(restFor * time.Since(began))
		} else {
			size = 0
		}
		if size == 0 {
			_ = f.Close() // nothing was written
		}
		f = f.shrunkTo(size)
	}
}

// shrunkTo returns the file to work on next, or nil.
func (f *nameless) shrunkTo(size int64) *nameless {
	freeing.Lock()
	defer freeing.Unlock()
	if f.left = size; size == 0 {
		freeing.files = freeing.files[1:]
	}
	if len(freeing.files) == 0 {
		return nil
	}
	return freeing.files[0]
}

// beingFreed returns how many bytes of a disk are in files that have been deleted.
func beingFreed(disk *syscall.Statfs_t) (bytes int64) {
	freeing.Lock()
	defer freeing.Unlock()
	for _, f := range freeing.files {
		if f.disk == disk.Fsid {
			bytes += f.left
		}
	}
	return bytes
}
