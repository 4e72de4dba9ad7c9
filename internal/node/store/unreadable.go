package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/vfs"
)

const (
	// A read counts as a bad sector once it has failed for badAfter, with tries at most badGap apart.
	badAfter, badGap = 5 * time.Minute, time.Minute
)

// failingReads tells a bad sector from I/O errors that pass. Its zero value is ready to use.
type failingReads struct {
	mu    sync.Mutex
	reads map[readRequest]failing

	probes atomic.Int64
}

type failing struct{ first, last time.Time }

// note records whether a read failed, and reports whether it, or one that it is part of, has done nothing else for badAfter.
func (f *failingReads) note(req readRequest, failed bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !failed {
		delete(f.reads, req)
		return false
	}
	maps.DeleteFunc(f.reads, func(_ readRequest, r failing) bool { return time.Since(r.last) > badGap })
	r, ok := f.reads[req]
	if r.last = time.Now(); !ok {
		r.first = r.last
	}
	if f.reads == nil {
		f.reads = map[readRequest]failing{}
	}
	f.reads[req] = r
	for whole, r := range f.reads {
		if whole.ID == req.ID && whole.Offset <= req.Offset && req.Offset+req.Length <= whole.Offset+whole.Length && r.last.Sub(r.first) >= badAfter {
			return true
		}
	}
	return false
}

// diskWorks reports whether a new file can be written, and read back from the device.
func (f *failingReads) diskWorks(disk vfs.FS) bool {
	probeFile := fmt.Sprint(dir, "/probe", f.probes.Add(1), vfs.TempSuffix)
	want := bytes.Repeat([]byte{1}, blockSize)
	if errors.Join(vfs.WriteAtomic(disk, probeFile, want), vfs.Evict(disk, probeFile)) != nil {
		return false
	}
	got, err := vfs.ReadFile(disk, probeFile)
	return errors.Join(err, disk.Remove(probeFile)) == nil && bytes.Equal(got, want)
}
