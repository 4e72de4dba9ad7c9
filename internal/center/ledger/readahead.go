package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/lru"
	"tracefold/internal/center/sums"
)

// On small disks, a window's files leave for the bucket within minutes, long before its joins and its compaction are done with them.
// Those read thousands of small parts, one after another, and a bucket takes about as long for a few bytes as for megabytes.
// So they read such a file in large chunks, and the node remembers the keys that every step of the joins searches. See journal/bucket.md.

const (
	chunkBytes      = 2 << 20
	chunkCacheBytes = 64 << 20
)

// rangeCache keeps ranges of files, which never change.
type rangeCache struct {
	reads singleflight.Group

	mu     sync.Mutex
	ranges *lru.Cache[string, []byte]
}

func newRangeCache(bytes int64) *rangeCache {
	return &rangeCache{ranges: lru.New[string, []byte](int(bytes))}
}

// get returns a range of a file. The caller must not change it.
func (c *rangeCache) get(ctx context.Context, l *Ledger, f File, offset, n int64) ([]byte, error) {
	key := fmt.Sprintln(f.Name, offset, n)
	b, err, _ := c.reads.Do(key, func() (any, error) {
		c.mu.Lock()
		b, ok := c.ranges.Get(key)
		c.mu.Unlock()
		if ok {
			return b, nil
		}
		b, err := l.ReadAt(ctx, f, offset, n)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.ranges.Add(key, slices.Clone(b), int(rangeBytes(key, b))) // the buffer that was read may be far larger
		}
		return b, err
	})
	return b.([]byte), err
}

func (l *Ledger) onlyInBucket(f File) bool {
	return l.cfg.Bucket != nil && !l.files.Named(f.partName(0))
}

// reader reads a file for work that may need many parts of it.
func (l *Ledger) reader(ctx context.Context, f File) sums.ReadFunc {
	return func(offset, n int64) (data []byte, _ error) {
		if n >= chunkBytes/4 || !l.onlyInBucket(f) {
			return l.ReadAt(ctx, f, offset, n)
		}
		for end := min(offset+n, f.Bytes); offset < end; {
			start := offset - offset%chunkBytes
			chunk, err := l.chunks.get(ctx, l, f, start, min(chunkBytes, f.Bytes-start))
			if err != nil || int64(len(chunk)) <= offset-start {
				return nil, err
			}
			data, offset = append(data, chunk[offset-start:min(end-start, int64(len(chunk)))]...), start+chunkBytes
		}
		return data, nil
	}
}

// ReadAhead returns a reader for a query that goes through most of a file, or nil if that is on the disks.
func (l *Ledger) ReadAhead(ctx context.Context, f File) sums.ReadFunc {
	if !l.onlyInBucket(f) {
		return nil
	}
	return l.reader(ctx, f)
}

// keyCache keeps ranges of the newest windows' files. Every step reads them all in turn, so a cache
// that gave up those which were used longest ago would have none of them once they no longer all fit.
type keyCache struct {
	limit int64

	mu       sync.Mutex
	bytes    int64
	byWindow map[int64]map[string][]byte
}

func (c *keyCache) get(window time.Time, key string) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, ok := c.byWindow[window.UnixNano()][key]
	return b, ok
}

func (c *keyCache) add(window time.Time, key string, b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ranges := c.byWindow[window.UnixNano()]
	if ranges == nil {
		ranges = map[string][]byte{}
		c.byWindow[window.UnixNano()] = ranges
	}
	if _, ok := ranges[key]; !ok {
		ranges[key], c.bytes = slices.Clone(b), c.bytes+rangeBytes(key, b)
	}
	for c.bytes > c.limit {
		oldest := slices.Min(slices.Collect(maps.Keys(c.byWindow)))
		for key, b := range c.byWindow[oldest] {
			c.bytes -= rangeBytes(key, b)
		}
		delete(c.byWindow, oldest)
	}
}

func rangeBytes(key string, b []byte) int64 { return int64(len(b) + 2*len(key)) }

// keyReader reads the heads and the keys of the lists of ends in a window's file.
func (l *Ledger) keyReader(ctx context.Context, window time.Time, f File) sums.ReadFunc {
	return func(offset, n int64) ([]byte, error) {
		if !l.onlyInBucket(f) {
			return l.ReadAt(ctx, f, offset, n)
		}
		key := fmt.Sprintln(f.Name, offset, n)
		if b, ok := l.keys.get(window, key); ok {
			return b, nil
		}
		b, err := l.ReadAt(ctx, f, offset, n)
		if err == nil {
			l.keys.add(window, key, b)
		}
		return b, err
	}
}
