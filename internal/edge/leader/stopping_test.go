package leader

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

// D1576: the replay began only once the node had gone, which could be a moment before the seal.
func TestALargeRegionHandsOverAStoppingNodesShardUnlessTheSealIsNear(t *testing.T) {
	schedule := position.Schedule{Window: time.Minute, Grace: 20 * time.Second}
	for _, c := range []struct {
		nodes, stopping  int
		untilSeal        time.Duration
		handsOver, stays bool
	}{
		{77, 1, 30 * time.Second, true, false}, {77, 13, HandOverBefore, true, false}, {77, 1, 5 * time.Second, false, true}, {77, 1, -5 * time.Second, false, false},
		{77, 14, 30 * time.Second, false, false}, {6, 1, 30 * time.Second, false, false}, {6, 1, 5 * time.Second, false, false},
	} {
		workers, st := someWorkers(c.nodes), new(position.State)
		workers[0].node = "first"
		adopt(st, nil, workers)
		now := &position.Position{Time: schedule.SealAt(st.Next) - int64(c.untilSeal)}
		obs := observation{schedule: schedule, snap: &position.Snapshot{State: st, Positions: []*position.Position{now}}, census: census{workers: workers}}
		for i := range workers {
			workers[i].stopping, obs.usable = i < c.stopping, append(obs.usable, workers[i].session)
		}
		next := owners(obs, now)
		if stays := StaysForSeal(obs.snap, schedule, workers[0].node); (next != nil) != c.handsOver || stays != c.stays {
			t.Errorf("%+v: that it stays is %v, and the next state is %+v", c, stays, next)
		}
		if next != nil {
			checkCover(t, next, among(workers[c.stopping:]))
			if next.Issued != st.Issued+uint64(c.stopping) || !slices.Equal(next.Assignments[:len(st.Assignments)-c.stopping], st.Assignments[c.stopping:]) {
				t.Errorf("%+v: other tenures start again: %+v", c, next.Assignments)
			}
		}
	}
}
