package query

import (
	"context"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

// loadLimit bounds a load, which outlives the query that began it if that gives up.
const loadLimit = 30 * time.Second

// cache keeps parts of immutable files, up to a number of bytes.
type cache struct {
	loads singleflight.Group

	mu      sync.Mutex
	entries *simplelru.LRU[part, entry]
	free    int64
}

// part names a range of a file, or with n == 0, what was decoded from the file.
type part struct {
	file      string
	offset, n int64
}

type entry struct {
	value any
	bytes int64
}

// entryCost is about what the cache itself takes for an entry.
const entryCost = 200

func newCache(bytes int64) *cache {
	entries, _ := simplelru.NewLRU[part, entry](math.MaxInt, nil)
	return &cache{entries: entries, free: bytes}
}

// cached returns the value of p, and calls load at most once at a time for it.
func cached[T any](ctx context.Context, c *cache, p part, load func(context.Context) (T, int64, error)) (T, error) {
	c.mu.Lock()
	e, ok := c.entries.Get(p)
	c.mu.Unlock()
	if ok {
		return e.value.(T), nil
	}
	key := p.file + " " + strconv.FormatInt(p.offset, 10) + " " + strconv.FormatInt(p.n, 10)
	loaded := c.loads.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadLimit)
		defer cancel()
		v, bytes, err := load(ctx)
		if err == nil {
			c.put(p, v, bytes)
		}
		return v, err
	})
	select {
	case r := <-loaded:
		return r.Val.(T), r.Err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

func (c *cache) put(p part, value any, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.entries.Peek(p); ok {
		c.free += old.bytes
	}
	c.entries.Add(p, entry{value, bytes + entryCost})
	for c.free -= bytes + entryCost; c.free < 0; {
		_, old, _ := c.entries.RemoveOldest()
		c.free += old.bytes
	}
}
