package dedup

import (
	"math/rand/v2"
	"testing"
)

// D14+: each second's late spans are spread over four times the blocks that the cache holds.
func TestLateSpansDoNotReadAFileAgainAndAgain(t *testing.T) {
	const ticks, cached = 16, 16
	rng, d, bytes := rand.New(rand.NewPCG(5, 6)), disk{}, 0
	x := NewIndex(func(name string, offset int64, size int) ([]byte, error) {
		bytes += size
		return d.read(name, offset, size)
	})
	x.cache.Resize(cached)
	counted := make([]Key, 4*cached*blockEntries)
	for i := range counted {
		counted[i] = key(Tick(i*ticks/len(counted)), rng.Uint64())
		x.Add(counted[i], 0)
	}
	file := d.save(x.Seal(0))
	x.SetFiles(1, []File{file})
	for i := range 30 * ticks * 50 {
		if x.Add(key(Tick(i/50%ticks), rng.Uint64()), 0) != New {
			t.Fatal("a new span was taken for a resend")
		}
	}
	if bytes > 2*int(file.Size) {
		t.Errorf("%d bytes were read of a file of %d", bytes, file.Size)
	}
	for _, k := range counted {
		if x.Add(k, 0) != Duplicate {
			t.Fatalf("the resend of %v was taken as new", k)
		}
	}
	for range 2 {
		x.SetFiles(1, []File{file})
	}
	if _, _, held := x.Bytes(); held != 0 {
		t.Errorf("%d bytes outlast the late spans", held)
	}
}

// Y80
func TestLateSpansKeepToTheMemoryThatIsAllowed(t *testing.T) {
	const allowed = 1 << 20
	rng, d := rand.New(rand.NewPCG(7, 8)), disk{}
	x := NewIndex(d.read)
	counted := make([]Key, 300*blockEntries)
	for i := range counted {
		counted[i] = key(Tick(i*16/len(counted)), rng.Uint64())
		x.Add(counted[i], 0)
	}
	x.SetFiles(1, []File{d.save(x.Seal(0))})
	x.Allow(allowed)
	for i := 0; i < len(counted); i += 100 {
		if x.Add(counted[i], 0) != Duplicate {
			t.Fatalf("the resend of %v was taken as new", counted[i])
		}
	}
	if held := x.filters.bytes + int64(x.cache.Len()*blockBytes); held > allowed*101/100 {
		t.Errorf("filters and blocks take %d bytes", held)
	}
}
