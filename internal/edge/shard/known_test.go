package shard

import (
	"testing"
	"testing/synctest"

	"tracefold/internal/testenv"
)

// A window and its grace take 80 s of the three minutes that data may be old.
func TestAFloodLeavesDataUnderThreeMinutesOld(t *testing.T) {
	testenv.KnownBug(t, "D14")
	synctest.Test(t, func(t *testing.T) {
		r, worst := newPacedRegion(0), 0
		for range 600 {
			r.run(1, 10*capacity, capacity)
			worst = max(worst, r.backlog.cuts)
		}
		if worst > 100 {
			t.Errorf("the shard fell %d s behind", worst)
		}
	})
}
