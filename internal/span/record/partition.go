package record

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// Partitions is how many parts the traces and profiles of a region are hashed into.
const Partitions = 256

// partitionOf returns the partition of a trace's id, or of the hash of a profile's service.
// It hashes the whole id, as either half may be constant or skewed. It must never change.
func partitionOf(id []byte) int { return int(xxh3.Hash(id) >> 56) }

// Ranks is how many values Rank has.
const Ranks = 256

// Rank is the order in which an overloaded region gives up traces, the lowest first. It does not depend on a trace's
// partition, so all shards are relieved alike, and it is the same in all regions, so they keep the same traces.
func Rank(id span.TraceID) int { return int(xxh3.Hash(id[:]) % Ranks) }

// PartitionSet is a set of partitions.
type PartitionSet [Partitions / 64]uint64

// AllPartitions returns the full set.
func AllPartitions() PartitionSet {
	return PartitionSet{^uint64(0), ^uint64(0), ^uint64(0), ^uint64(0)}
}

// Has reports whether p is in the set.
func (s PartitionSet) Has(p int) bool { return s[p/64]&(1<<(p%64)) != 0 }

// Add puts p in the set.
func (s *PartitionSet) Add(p int) { s[p/64] |= 1 << (p % 64) }

// Remove takes p out of the set.
func (s *PartitionSet) Remove(p int) { s[p/64] &^= 1 << (p % 64) }

// Empty reports whether the set has no partitions.
func (s PartitionSet) Empty() bool { return s == PartitionSet{} }

// Len is the number of partitions in the set.
func (s PartitionSet) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Overlaps reports whether some partition is in both sets.
func (s PartitionSet) Overlaps(o PartitionSet) bool { return s.Without(o) != s }

// Without returns the partitions of s that are not in o.
func (s PartitionSet) Without(o PartitionSet) PartitionSet {
	for i := range s {
		s[i] &^= o[i]
	}
	return s
}
