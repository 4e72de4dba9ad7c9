package vfs

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A call to a disk that hangs keeps its thread and its file, even when its caller has given up.
const mostHung, hungAfter = 64, 30 * time.Second

// ErrHung says nothing of a file, and passes when the disk answers.
var ErrHung = errors.New("the disk has left too many calls unanswered")

// MayMend reports whether an error is of a disk that is failing, full, hung or read-only, as a file system makes itself after a failure.
func MayMend(err error) bool {
	return slices.ContainsFunc([]error{syscall.EIO, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.ESTALE, ErrHung}, func(fault error) bool { return errors.Is(err, fault) })
}

// Guard returns fs, but with calls failing at once while many others hang. Reads and writes
// count apart, as a frozen disk can still be read. Calls on files that are open always go ahead.
func Guard(fs FS) FS { return &guardedFS{fs: fs} }

type guardedFS struct {
	fs            FS
	reads, writes calls
}

// calls counts those under way, by the second in which they began.
type calls struct {
	mu    sync.Mutex
	since time.Time
	began map[time.Duration]int
}

func (c *calls) begin() (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.began == nil {
		c.since, c.began = time.Now(), map[time.Duration]int{}
	}
	second := time.Since(c.since).Truncate(time.Second)
	c.began[second]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.began[second]--; c.began[second] == 0 {
			delete(c.began, second)
		}
	}
}

func (c *calls) hung() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := time.Since(c.since) - hungAfter
	for second, count := range c.began {
		if second < before {
			n += count
		}
	}
	return n
}

func (c *calls) admit(call func() error) error {
	if c.hung() >= mostHung {
		return ErrHung
	}
	defer c.begin()()
	return call()
}

func (g *guardedFS) open(c *calls, open func(string) (File, error), name string) (f File, err error) {
	if err = c.admit(func() error { f, err = open(name); return err }); err != nil {
		return nil, err
	}
	return guardedFile{f, c}, nil
}

func (g *guardedFS) Create(name string) (File, error) { return g.open(&g.writes, g.fs.Create, name) }
func (g *guardedFS) Append(name string) (File, error) { return g.open(&g.writes, g.fs.Append, name) }
func (g *guardedFS) Open(name string) (File, error)   { return g.open(&g.reads, g.fs.Open, name) }

func (g *guardedFS) Remove(name string) error {
	return g.writes.admit(func() error { return g.fs.Remove(name) })
}

func (g *guardedFS) Rename(from, to string) error {
	return g.writes.admit(func() error { return g.fs.Rename(from, to) })
}

func (g *guardedFS) MkdirAll(dir string) error {
	return g.writes.admit(func() error { return g.fs.MkdirAll(dir) })
}

func (g *guardedFS) SyncDir(dir string) error {
	return g.writes.admit(func() error { return g.fs.SyncDir(dir) })
}

func (g *guardedFS) List(dir string) (infos []Info, err error) {
	err = g.reads.admit(func() error { infos, err = g.fs.List(dir); return err })
	return infos, err
}

func (g *guardedFS) Space() (free, total int64, err error) {
	err = g.reads.admit(func() error { free, total, err = g.fs.Space(); return err })
	return free, total, err
}

type guardedFile struct {
	File
	calls *calls // among which it was opened
}

func (f guardedFile) Write(b []byte) (int, error) { defer f.calls.begin()(); return f.File.Write(b) }
func (f guardedFile) Sync() error                 { defer f.calls.begin()(); return f.File.Sync() }

func (f guardedFile) WriteAt(b []byte, offset int64) (int, error) {
	defer f.calls.begin()()
	return f.File.WriteAt(b, offset)
}

func (f guardedFile) ReadAt(b []byte, offset int64) (int, error) {
	defer f.calls.begin()()
	return f.File.ReadAt(b, offset)
}
