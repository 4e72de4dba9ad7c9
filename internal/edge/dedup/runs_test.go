package dedup

import (
	"math/rand/v2"
	"testing"
)

func TestAFileHasAllItsRuns(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 2)), disk{}
	x, keys := NewIndex(d.read), make([]Key, 100_000)
	for i := range keys {
		keys[i] = []Key{key(3, rng.Uint64()), key(4, rng.Uint64()), ProfileKey(0, 1, rng.Uint64())}[rng.IntN(3)]
		if x.Add(keys[i], 0); i == 90_000 {
			x.flush()
		}
	}
	sealed := x.Seal(0)
	for _, sealed.MostProfiles = range []int{0, len(keys)} {
		next := NewIndex(d.read)
		if next.SetFiles(1, []File{d.save(sealed)}); len(next.files[0].dir[3]) != 2 {
			t.Fatalf("%d runs", len(next.files[0].dir[3]))
		}
		for _, k := range keys {
			other := k
			if other.fingerprint.Hash++; next.Add(k, 0) != Duplicate || next.Add(other, 0) != New {
				t.Fatalf("%v or its neighbour is misjudged", k)
			}
		}
	}
}

func TestNewTracesAreNotLookedForInTheIndexsOwnFile(t *testing.T) {
	d, reads := disk{}, 0
	x := NewIndex(func(name string, offset int64, size int) ([]byte, error) {
		reads++
		return d.read(name, offset, size)
	})
	x.Add(key(1, 7), 0)
	f := d.save(x.Seal(5))
	f.Own = new(int64(5))
	x.SetFiles(6, []File{f})
	if reads = 0; x.Add(key(1, 8), 0) != New || reads != 0 {
		t.Errorf("a new trace cost %d reads", reads)
	}
	if x.Add(key(1, 7), 0) != Duplicate {
		t.Error("a resend was taken as new")
	}
}
