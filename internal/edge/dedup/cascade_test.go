package dedup

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestACascadeTellsTwoSetsApartInLittleRoom(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int) (hashes []uint64) {
		for range n {
			hashes = append(hashes, random.Uint64())
		}
		return hashes
	}
	for _, sizes := range [][3]int{{0, 0, 0}, {0, 9, 0}, {9, 0, 0}, {1, 1, 1}, {0, 0, 5}, {100, 50_000, 0}, {50_000, 100, 3}, {20_000, 20_000, 100}} {
		yes, no, both := draw(sizes[0]), draw(sizes[1]), draw(sizes[2])
		no = append(no, both...)
		c := NewCascade(slices.Concat(yes, both, yes), slices.Clone(no))
		if slices.ContainsFunc(no, c.Has) || len(slices.DeleteFunc(slices.Clone(yes), c.Has)) > 0 {
			t.Errorf("a wrong answer for %v", sizes)
		}
		few, many := float64(min(len(yes), len(no))+1), float64(max(len(yes), len(no))+1)
		if most := 16 + few*(1.7*math.Log2(many/few)+6)/8; float64(c.Bytes()) > most {
			t.Errorf("%v take %d bytes, want at most %.0f", sizes, c.Bytes(), most)
		}
	}
}

// A commit's cascades are read by later builds.
func TestAStoredCascadeKeepsItsAnswers(t *testing.T) {
	var c Cascade
	if err := json.Unmarshal([]byte(`["AbslhlY=","AKKmAz8=","AfIm","AJQ0","AQg=","AA=="]`), &c); err != nil {
		t.Fatal(err)
	}
	for hash := range uint64(60) {
		if c.Has(hash) != (hash%3 == 0) {
			t.Errorf("a wrong answer for %d", hash)
		}
	}
}
