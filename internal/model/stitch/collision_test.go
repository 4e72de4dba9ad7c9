package stitch

import (
	"slices"
	"testing"
)

// With 40 bits, these keys would have about 8 collisions.
func TestTheKeysOfAFleetsMinuteDoNotCollide(t *testing.T) {
	keys := make([]Key, 4<<20)
	for i := range keys {
		keys[i] = KeyOf(Mix(uint64(i/4)), uint64(i%4))
	}
	if slices.Sort(keys); len(slices.Compact(keys)) != len(keys) {
		t.Error("two spans have one key")
	}
}
