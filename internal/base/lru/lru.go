// Package lru is a cache that is bounded by the weight of its values, not by their number.
package lru

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache keeps the values that were used last. It is not safe for concurrent use.
type Cache[K comparable, V any] struct {
	entries       *simplelru.LRU[K, entry[V]]
	weight, limit int
}

type entry[V any] struct {
	value  V
	weight int
}

// New returns a cache of at most that weight, or of one value if that is heavier.
func New[K comparable, V any](limit int) *Cache[K, V] {
	c := &Cache[K, V]{limit: limit}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, e entry[V]) { c.weight -= e.weight }) // fails only for a size of zero
	return c
}

// Get returns a key's value, if it is kept.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	e, ok := c.entries.Get(key)
	return e.value, ok
}

// Add keeps a value, in place of any that the key had.
func (c *Cache[K, V]) Add(key K, value V, weight int) {
	c.entries.Remove(key)
	c.entries.Add(key, entry[V]{value, weight})
	for c.weight += weight; c.weight > c.limit && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}

// Remove forgets a key.
func (c *Cache[K, V]) Remove(key K) { c.entries.Remove(key) }

// Clear forgets all keys.
func (c *Cache[K, V]) Clear() { c.entries.Purge() }

// Weight returns that of all values.
func (c *Cache[K, V]) Weight() int { return c.weight }
