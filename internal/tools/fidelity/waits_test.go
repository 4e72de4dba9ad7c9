package fidelity

import (
	"slices"
	"testing"
)

// Half of all spans end after their root, and a clock of milliseconds gives them one duration.
func TestTheOrderOfEqualSpansDoesNotDecideWhichAreSlow(t *testing.T) {
	op := &operation{endings: slices.Concat(slices.Repeat([]ending{-1e6}, 1000), slices.Repeat([]ending{1e6}, 1000))}
	for range 2 {
		if got := op.outlasting(); got != 0.5 {
			t.Errorf("the share is %g", got)
		}
		slices.Reverse(op.endings)
	}
}
