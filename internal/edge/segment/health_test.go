package segment

import (
	"testing"
	"time"
)

func TestReplacingNodesInTurnOnceEachIsFilledLosesNothing(t *testing.T) {
	for _, nodes := range []int{3, 4} {
		simulate(t, nodes, Options{RollAfter: time.Second}, func(r *region) {
			tr := r.load(100*time.Millisecond, r.machines...)
			time.Sleep(15 * time.Second)
			for _, m := range r.machines {
				m.destroy()
				m.start()
				r.await(time.Minute, m.name+" is filled", func() bool { return m.running().Filled() == nil })
			}
			tr.stop()
			r.drain()
		})
	}
}

func TestARestartedNodeIsFilledAtOnce(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		closedSegment(r)
		m := r.machines[2]
		m.kill()
		time.Sleep(10 * time.Second)
		r.mustSend(r.machines[0], 3)
		m.start()
		r.await(200*time.Millisecond, "it is filled", func() bool { return m.running().Filled() == nil })
	})
}

// Such a segment's record stays, and still names its holders, though their files are deleted.
func TestNoNodeWaitsForALostSegmentThatIsDropped(t *testing.T) {
	simulate(t, 5, Options{}, func(r *region) {
		id, holders := stuck(r)
		r.oracle.allowLoss()
		for _, m := range holders[:2] {
			m.destroy()
			m.start()
		}
		r.awaitState(25*time.Second, id, "closed", closed)
		r.drain()
		holders[2].destroy()
		holders[2].start()
		for _, m := range r.machines {
			r.await(time.Minute, m.name+" is filled", func() bool { return m.running().Filled() == nil })
		}
	})
}
