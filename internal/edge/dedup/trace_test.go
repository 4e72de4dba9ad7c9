package dedup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Traces come once, again in the same or a later window, and with duplicates of their own.
func TestTracesAgreeWithMap(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(3, 4)), disk{}
	x, seen, sent := NewIndex(d.read), map[Key]bool{}, map[uint64][]Key{}
	var files []File
	for w := range int64(7) {
		for range 3000 {
			trace := rng.Uint64N(20_000)
			var keys []Key
			distinct := true
			for range 1 + rng.IntN(20) {
				k := key(Tick(w)+Tick(rng.IntN(2)), rng.Uint64())
				if old := sent[trace]; len(old) > 0 && rng.IntN(30) == 0 {
					k = old[rng.IntN(len(old))]
				}
				distinct, keys, sent[trace] = distinct && !slices.Contains(keys, k), append(keys, k), append(sent[trace], k)
			}
			verdicts := make([]Verdict, len(keys))
			fresh := x.AddTrace(trace, keys, distinct, 0, verdicts)
			for i, k := range keys {
				if (verdicts[i] == Duplicate) != seen[k] {
					t.Fatalf("window %d: %v of trace %d is %v", w, k, trace, verdicts[i])
				}
				if !seen[k] {
					seen[k], fresh = true, fresh-1
				}
			}
			if fresh != 0 {
				t.Fatalf("the count of new spans is off by %d", fresh)
			}
		}
		if files = append(files, d.save(x.Seal(w))); w%2 == 1 {
			x.SetFiles(w+1, files)
		}
	}
}

// D14+: senders that retry bring new traces for the times of windows that were committed minutes ago.
func TestLateTracesReadNoFileThatTheIndexMadeWhileItsFiltersFit(t *testing.T) {
	for allowed, read := range map[int64]bool{64 << 20: false, 700 << 10: true} {
		rng, d, reads := rand.New(rand.NewPCG(5, 6)), disk{}, 0
		x := NewIndex(func(name string, offset int64, size int) ([]byte, error) {
			reads++
			return d.read(name, offset, size)
		})
		x.Allow(allowed)
		var files []File
		for w := range int64(6) {
			for range 5000 {
				x.AddTrace(rng.Uint64(), []Key{key(Tick(w), rng.Uint64())}, true, 0, make([]Verdict, 1))
			}
			files = append(files, d.save(x.Seal(w)))
			files[w].Own, files[w].Until = &w, time.Hour
			x.SetFiles(w+1, files)
		}
		for range 20 {
			x.AddTrace(rng.Uint64(), []Key{key(0, rng.Uint64())}, true, 0, make([]Verdict, 1))
		}
		if reads > 0 != read {
			t.Errorf("with %d bytes allowed, there were %d reads", allowed, reads)
		}
	}
}
