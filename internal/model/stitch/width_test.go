package stitch

import (
	"testing"

	"tracefold/internal/testenv"
)

func TestAJoinKeyIsWideEnough(t *testing.T) {
	testenv.KnownBug(t, "C9")
	const daysAt60Bits = 13 // between collisions in twelve full regions; see journal/stitching.md
	if years := daysAt60Bits * float64(1<<(KeyBits-60)) / 365; years < 1000 {
		t.Errorf("keys of %d bits collide every %v years", KeyBits, years)
	}
}
