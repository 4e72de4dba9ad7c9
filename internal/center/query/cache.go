package query

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/ledger"
)

// cache keeps what is made from immutable files, up to a number of bytes.
type cache struct {
	largest int64 // one entry must not push out all the others
	// version, if set, names whatever else the entries depend on. Those of another version are not found.
	version func() string

	mu      sync.Mutex
	entries *lru.Cache[part, any]
	loading map[part]chan struct{}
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

// entryCost is about what the cache itself takes for an entry.
const entryCost = 200

func newCache(bytes int64) *cache {
	return &cache{largest: bytes / 3, entries: lru.New[part, any](int(bytes)), loading: map[part]chan struct{}{}}
}

// cached returns the value of p. If another query is loading it, it waits for
// that, and loads it too only if that left nothing in the cache.
func cached[T any](ctx context.Context, c *cache, p part, load func() (value T, bytes int64, err error)) (T, error) {
	if c.version != nil {
		p.file += c.version()
	}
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
		return e.(T), nil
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
	if bytes += entryCost; bytes > c.largest {
		c.entries.Remove(p) // it may have grown since it was put
		return
	}
	c.entries.Add(p, value, int(bytes))
}
