package span

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// DimAdded is a dimension that no query sees. Its value stands for the keys that the operator had added on the edge
// that took a span. Without it, a row that lacks such a key would not say whether its spans did, or nobody looked.
const DimAdded = "tracefold.dimensions"

// AddedList returns the value of DimAdded for some keys. It has their digests, as the keys would not fit a dimension.
func AddedList(keys []string) string {
	digests := make([]string, len(keys))
	for i, key := range keys {
		digests[i] = keyDigest(key)
	}
	slices.Sort(digests)
	return strings.Join(slices.Compact(digests), ",")
}

// ListHas reports whether a value of DimAdded stands for a key.
func ListHas(list, key string) bool { return strings.Contains(list, keyDigest(key)) }

func keyDigest(key string) string { return fmt.Sprintf("%012x", xxh3.HashString(key)>>16) }

// AddedPair returns the hidden pair that gives rows their DimAdded, or nil without keys.
func AddedPair(keys []string) *Pair {
	if len(keys) == 0 {
		return nil
	}
	p := NewPair(DimAdded, TypeString, AddedList(keys))
	p.Added, p.Hidden = true, true
	return p
}
