package query

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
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
	grain     sums.Grain // to which the range was unpacked
}

// answerKey names the answer to a question that depends on nothing but some pieces.
func answerKey(question string, pieces []ledger.Piece) part {
	key := codec.AppendBytes(nil, question)
	for _, p := range pieces {
		key = p.AppendKey(key)
	}
	hash := sha256.Sum256(key)
	return part{file: string(hash[:])}
}

// heldKey is answerKey for the pieces of several regions.
func heldKey(question string, held ...[]heldBy) part {
	var pieces []ledger.Piece
	for _, h := range slices.Concat(held...) {
		pieces = append(pieces, *h.piece)
	}
	return answerKey(question, pieces)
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

// peek returns the value of p in a cache without a version, if it is there.
func peek[T any](c *cache, p part) (T, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, _ := c.entries.Get(p)
	v, ok := e.(T)
	return v, ok
}
