package stitch

import (
	"slices"
	"testing"
)

func recalled(m *Memory, trace uint64) (claims []Claim) {
	m.Recall(trace, func(word uint64, c Claim, _ int64) {
		if word&1 == 0 {
			claims = append(claims, c)
		}
	})
	return claims
}

func TestMemoryKeepsTheNewestPiecesInItsBytes(t *testing.T) {
	m := NewMemory(64 << 10)
	const traces = 10_000
	for n := range uint64(traces) {
		m.Remember(Mix(n), Claim{Window: -int64(n), Shape: uint32(n), Linked: true}, 0, []uint64{Word(1, true), Word(2, false)})
		m.Want(Mix(n), KeyOf(Mix(n), 7))
	}
	for n := uint64(traces - 100); n < traces; n++ {
		want := Claim{Window: -int64(n), Shape: uint32(n), Node: 1, Linked: true, Tag: KeyOf(Mix(n), 7).Tag(), Name: nameOf(Mix(n), Word(1, true))}
		if got := recalled(m, Mix(n)); len(got) != 1 || got[0] != want || !m.Wanted(uint64(KeyOf(Mix(n), 7))) {
			t.Fatalf("trace %d: got %+v", n, got)
		}
	}
	if len(recalled(m, Mix(0))) > 0 || m.Wanted(Mix(0)) || 8*pageWords*len(m.ring) > 64<<10 {
		t.Errorf("the first trace is still there, or the ring has %d pages", len(m.ring))
	}
}

func TestAReusedTraceIDCostsLittle(t *testing.T) {
	m, read := NewMemory(16<<20), 0
	const pieces = 50_000
	for n := range uint64(pieces) {
		m.Recall(1, func(uint64, Claim, int64) { read++ })
		m.Remember(1, Claim{}, 0, []uint64{Word(n, false)})
	}
	if read < pieces || read > pieces*freeWords/headerWords {
		t.Errorf("read %d spans for %d pieces", read, pieces)
	}
}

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
