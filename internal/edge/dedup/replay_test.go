package dedup

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAReplayReadsManyBlocksAtOnce(t *testing.T) {
	const blocks = 40
	each := func(x *Index, want Verdict) {
		rng := rand.New(rand.NewPCG(1, 2))
		for range blocks * blockEntries {
			if got := x.Add(key(7, rng.Uint64()), 0); got != want {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
	first := NewIndex(nil)
	each(first, New)
	d := disk{}
	file := d.save(first.Seal(0))
	data := d[file.Name]
	file.Until = time.Hour
	reads := 0
	second := NewIndex(func(_ string, offset int64, size int) ([]byte, error) { reads++; return data[offset:][:size], nil })
	second.SetFiles(1, []File{file})
	if each(second, Duplicate); reads > 4 {
		t.Errorf("the directory and %d blocks took %d reads", blocks, reads)
	}
}
