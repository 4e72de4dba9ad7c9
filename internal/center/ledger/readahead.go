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

// Queries, joins and compaction read thousands of small parts of a file, one after another, and a bucket takes about as long for a few bytes as for megabytes. Another node is not much better.
// So a node fetches a whole chunk of an object once it has been asked for several parts of that, and it remembers the keys that every step of the joins searches.
// See journal/bucket.md.

const (
	chunkBytes = 2 << 20
	// chunkAfter is the read that fetches its whole chunk. A query of one service makes two of a file: for the index, and for the service.
	chunkAfter = 3
	// chunkCacheBytes is the least memory for chunks.
	chunkCacheBytes = 64 << 20
)

type chunkID struct {
	object string
	start  int64
}

// chunkCache keeps chunks of objects, which never change.
type chunkCache struct {
	fetching singleflight.Group

	mu     sync.Mutex
	chunks *lru.Cache[chunkID, []byte]
	asked  *lru.Cache[chunkID, int] // how often, since it was last fetched
}

func newChunkCache(bytes int64) *chunkCache {
	return &chunkCache{chunks: lru.New[chunkID, []byte](int(bytes)), asked: lru.New[chunkID, int](1 << 14)}
}

// find returns a chunk, or else whether it is worth fetching.
func (c *chunkCache) find(id chunkID) (chunk []byte, found, worth bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if chunk, found = c.chunks.Get(id); found {
		return chunk, true, false
	}
	asked, _ := c.asked.Get(id)
	c.asked.Add(id, asked+1, 1)
	_, follows := c.chunks.Get(chunkID{id.object, id.start - chunkBytes})
	return nil, false, follows || asked+1 >= chunkAfter
}

func (c *chunkCache) add(id chunkID, chunk []byte) {
	const overhead = 200
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chunks.Add(id, chunk, cap(chunk)+overhead)
	c.asked.Remove(id)
}

// source is an object in the bucket, or a file on other nodes.
type source struct {
	name string
	read func(ctx context.Context, offset, n int64) ([]byte, error)
	// await makes one request of it, for a caller.
	await func(ctx context.Context, request func(context.Context) ([]byte, error)) ([]byte, error)
}

// fetch returns a range of an object, like bucket.Bucket.ReadAt.
func (l *Ledger) fetch(ctx context.Context, object string, offset, n int64) ([]byte, error) {
	read := func(ctx context.Context, offset, n int64) ([]byte, error) {
		return l.cfg.Bucket.ReadAt(ctx, object, offset, n)
	}
	return l.inChunks(ctx, source{object, read, l.awaitBucket}, offset, n)
}

func (l *Ledger) inChunks(ctx context.Context, from source, offset, n int64) ([]byte, error) {
	exact := func(ctx context.Context) ([]byte, error) { return from.read(ctx, offset, n) }
	if n <= 0 || n >= chunkBytes/4 {
		return from.await(ctx, exact)
	}
	var data []byte
	for at, end := offset, offset+n; at < end; {
		id := chunkID{from.name, at - at%chunkBytes}
		chunk, found, worth := l.chunks.find(id)
		if !found && !worth {
			return from.await(ctx, exact)
		}
		if !found {
			var err error
			if chunk, err = from.await(ctx, func(ctx context.Context) ([]byte, error) { return l.fetchChunk(ctx, from, id) }); err != nil {
				return nil, err
			}
		}
		size := int64(len(chunk))
		if data, at = append(data, chunk[min(at-id.start, size):min(end-id.start, size)]...), id.start+chunkBytes; size < chunkBytes {
			break
		}
	}
	return data, nil
}

// fetchChunk makes one request for all who ask. It goes on if they stop waiting.
func (l *Ledger) fetchChunk(ctx context.Context, from source, id chunkID) ([]byte, error) {
	select {
	case done := <-l.chunks.fetching.DoChan(fmt.Sprint(id), func() (any, error) {
		chunk, err := from.read(l.life, id.start, chunkBytes)
		if err == nil {
			l.chunks.add(id, chunk)
		}
		return chunk, err
	}):
		return done.Val.([]byte), done.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *Ledger) onlyInBucket(f File) bool {
	return l.cfg.Bucket != nil && !l.files.Named(f.partName(0))
}

func (l *Ledger) reader(ctx context.Context, f File) sums.ReadFunc {
	return func(offset, n int64) ([]byte, error) { return l.ReadAt(ctx, f, offset, n) }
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
		if l.files.Holds(f.partName(0)) {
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

// entryReader reads the rest of those lists, of which a step wants a few thousand entries in each of the newest, a page at a time.
func (l *Ledger) entryReader(ctx context.Context, window time.Time, f File) sums.ReadFunc {
	others := source{
		name: "\x00" + f.Name, // no object has such a name
		read: func(ctx context.Context, offset, n int64) ([]byte, error) { return l.ReadAt(ctx, f, offset, n) },
		await: func(ctx context.Context, request func(context.Context) ([]byte, error)) ([]byte, error) {
			return request(ctx)
		},
	}
	return func(offset, n int64) ([]byte, error) {
		if l.onlyInBucket(f) || l.files.Holds(f.partName(0)) {
			return l.keyReader(ctx, window, f)(offset, n)
		}
		if b, err := l.inChunks(ctx, others, offset, n); err == nil {
			return b, nil
		}
		return l.ReadAt(ctx, f, offset, n) // the damage may be elsewhere in the chunk
	}
}
