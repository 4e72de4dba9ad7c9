package segment

import (
	"io"
	"sync"
	"time"

	"tracefold/internal/base/vfs"
)

const (
	steadySync   = time.Millisecond
	steadyCommit = 2 * steadySync // the frames, and then the header
)

// syncCount counts a region's syncs. One that finds a new length in its file's header
// is a header's, and any other counts as one of frames.
type syncCount struct {
	mu              sync.Mutex
	frames, headers int
}

// countSyncs makes every sync take steadySync, and counts them.
func (r *region) countSyncs() *syncCount {
	c := new(syncCount)
	for _, m := range r.machines {
		lengths := map[string]int64{}
		m.disk.SetFault(func(op vfs.Op, name string) error {
			if op != vfs.OpSync {
				return nil
			}
			length := headerLength(m.disk, name)
			c.mu.Lock()
			if length > lengths[name] {
				c.headers++
			} else {
				c.frames++
			}
			lengths[name] = length
			c.mu.Unlock()
			time.Sleep(steadySync)
			return nil
		})
	}
	return c
}

// take returns the counts since it was last called.
func (c *syncCount) take() (frames, headers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames, headers, c.frames, c.headers = c.frames, c.headers, 0, 0
	return frames, headers
}

// headerLength returns 0 for a file without a header.
func headerLength(disk vfs.FS, name string) int64 {
	f, err := disk.Open(name)
	if err != nil {
		return 0
	}
	defer f.Close()
	length, _ := readMark(io.NewSectionReader(f, 0, markSize), fileFormat)
	return length
}
