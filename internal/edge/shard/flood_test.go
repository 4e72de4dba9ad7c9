package shard

import (
	"testing"
	"testing/synctest"
)

// A window and its grace take 80 s of the three minutes that data may be old.
func TestAFloodLeavesDataUnderThreeMinutesOld(t *testing.T) {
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

// As after a long outage, or a commit that was slow.
func TestALongBacklogIsShortAgainWithinThreeMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPacedRegion(300)
		_, least := r.run(180, capacity*0.95, capacity)
		if work := r.backlog.bytes / capacity; work > 100 || least < capacity/4 {
			t.Errorf("%.0f s of work are left, and a second took only %d", work, least)
		}
	})
}
