package archive

import (
	"testing"
	"time"

	"tracefold/internal/span/exact"
)

// Z10: twelve regions each send a bundle every 15 s.
func TestRealTracesLastAsLongAsModels(t *testing.T) {
	for days, disk := range map[int]int64{2: 8 << 30, 15: 64 << 30} {
		v, each := new(view), &entry{At: 1, Bundle: new(exact.Bundle), layout: layout{Bytes: 2000}}
		for range days * 24 * 240 * 12 {
			v.entries = append(v.entries, each)
		}
		if gone := v.expired(disk/20, time.Time{}); len(gone) > 0 {
			t.Errorf("%d of the %d bundles of %d days expire", len(gone), len(v.entries), days)
		}
		if each.Bytes = 0; len(v.entries)-len(v.expired(1<<20, time.Time{})) > fewEntries {
			t.Error("a small center keeps too many empty bundles")
		}
	}
}
