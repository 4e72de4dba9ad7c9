package query

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tracefold/internal/codec"
	"tracefold/internal/ledger"
)

// cache keeps what is made from immutable files, up to a number of bytes.
type cache struct {
	largest int64 // one entry must not push out all the others

	mu      sync.Mutex
	entries *simplelru.LRU[part, entry]
	loading map[part]chan struct{}
	free    int64
}

// part names a range of a file, or with n == 0, what was made from it.
type part struct {
	file      string
	offset, n int64
}

// answerKey names the answer to a question that depends on nothing but some pieces.
func answerKey(question string, pieces []ledger.Piece) part {
	key := codec.AppendBytes(nil, question)
	for _, p := range pieces {
		key = binary.AppendUvarint(codec.AppendBytes(key, p.Sums.Name), uint64(len(p.Windows())))
		for _, w := range p.Windows() {
			key = binary.AppendVarint(key, w.UnixNano())
		}
	}
	hash := sha256.Sum256(key)
	return part{file: string(hash[:])}
}

type entry struct {
	value any
	bytes int64
}

// entryCost is about what the cache itself takes for an entry.
const entryCost = 200

func newCache(bytes int64) *cache {
	entries, _ := simplelru.NewLRU[part, entry](math.MaxInt, nil)
	return &cache{largest: bytes / 3, entries: entries, loading: map[part]chan struct{}{}, free: bytes}
}

// cached returns the value of p. If another query is loading it, it waits for
// that, and loads it too only if that left nothing in the cache.
func cached[T any](ctx context.Context, c *cache, p part, load func() (value T, bytes int64, err error)) (T, error) {
	c.mu.Lock()
	e, ok := c.entries.Get(p)
	if done := c.loading[p]; !ok && done != nil {
		c.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			return *new(T), ctx.Err()
		}
		c.mu.Lock()
		e, ok = c.entries.Get(p)
	} else if !ok {
		done = make(chan struct{})
		c.loading[p] = done
		defer func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.loading, p)
			close(done)
		}()
	}
	c.mu.Unlock()
	if ok {
		return e.value.(T), nil
	}
	v, bytes, err := load()
	if err == nil {
		c.put(p, v, bytes)
	}
	return v, err
}

func (c *cache) put(p part, value any, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.entries.Peek(p); ok {
		c.entries.Remove(p)
		c.free += old.bytes
	}
	if bytes += entryCost; bytes > c.largest {
		return
	}
	c.entries.Add(p, entry{value, bytes})
	for c.free -= bytes; c.free < 0; {
		_, old, _ := c.entries.RemoveOldest()
		c.free += old.bytes
	}
}
