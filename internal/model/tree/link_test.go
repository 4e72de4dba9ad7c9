package tree

import (
	"testing"

	"tracefold/internal/span"
)

// A table whose ids collide has one long run of used slots, which each look-up walks.
func TestPatternedIDsDoNotCollide(t *testing.T) {
	const inverse = 0xf1de83e19937733d // of the usual multiplier, 0x9e3779b97f4a7c15
	for _, step := range []uint64{1, 1 << 32, inverse} {
		spans := make([]span.Skeleton, 20_000)
		for i := range spans {
			spans[i] = span.Skeleton{ID: uint64(i+1) * step, Parent: uint64(i) * step}
		}
		var l Linker
		l.Link(spans, nil)
		run, longest := 0, 0
		for _, slot := range l.slots {
			run = (run + 1) * min(int(slot), 1)
			longest = max(longest, run)
		}
		if longest > 200 || l.Parent[len(spans)-1] != int32(len(spans)-2) {
			t.Errorf("ids in steps of %x fill %d slots in a row", step, longest)
		}
	}
}
