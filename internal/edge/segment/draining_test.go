package segment

import (
	"slices"
	"testing"
	"time"
)

func (r *region) setDraining(draining bool, machines ...*machine) {
	r.Helper()
	for _, m := range machines {
		if err := m.running().cluster.SetDraining(r.Context(), m.name, draining); err != nil {
			r.Fatal(err)
		}
	}
}

func TestTwoDrainedNodesOfThreeGoWithoutALoss(t *testing.T) {
	for _, gap := range []time.Duration{0, 30 * time.Second} {
		simulate(t, 3, Options{}, func(r *region) {
			_, leaving := r.leader()
			tr := r.load(30*time.Millisecond, r.machines...)
			r.setDraining(true, leaving...)
			time.Sleep(20 * time.Second)
			r.expect(tr, 100*time.Millisecond)

			tr = r.load(30*time.Millisecond, r.machines...)
			time.Sleep(time.Second)
			leaving[0].destroy()
			if time.Sleep(gap); slices.ContainsFunc(r.oracle.latest(), func(s State) bool { return s.Stuck }) {
				r.Error("a segment cannot be closed, though two nodes are there")
			}
			leaving[1].destroy()
			tr.stop()
			for _, m := range leaving {
				m.start() // with a new identity, so the old one is gone as if forgotten
			}
			r.setDraining(false, leaving...)
			r.drain()
			r.expectNoFlags()
		})
	}
}

func TestTwoDrainingNodesOfThreeStillCoverAFault(t *testing.T) {
	for faulty := range 3 {
		for _, fault := range []func(*machine){(*machine).kill, (*machine).pause, (*machine).freeze} {
			simulate(t, 3, Options{}, func(r *region) {
				r.setDraining(true, r.machines[1:]...)
				tr := r.load(100*time.Millisecond, slices.Delete(slices.Clone(r.machines), faulty, faulty+1)...)
				time.Sleep(10 * time.Second)
				fault(r.machines[faulty])
				time.Sleep(25 * time.Second)
				r.expect(tr, 3*time.Second)
				r.machines[faulty].heal()
				r.machines[faulty].start()
				time.Sleep(5 * time.Second)
				r.setDraining(false, r.machines[1:]...)
				r.drain()
				r.expectNoFlags()
			})
		}
	}
}

// L171: with a draining third holder, an acknowledged frame could be on that node and on only one of the two that stay.
func TestNoOpenSegmentKeepsADrainingHolderBesideTwoThatStay(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		tr := r.load(30*time.Millisecond, r.machines...)
		r.setDraining(true, r.machines[2])
		time.Sleep(10 * time.Second)
		for _, rec := range r.records() {
			if !rec.Closed && slices.Contains(rec.Holders, r.machines[2].running().id) {
				r.Errorf("%+v is open", rec)
			}
		}
		r.expect(tr, 100*time.Millisecond)
		r.setDraining(false, r.machines[2])
		r.drain()
	})
}

func TestADrainMovesClosedSegments(t *testing.T) {
	for _, nodes := range []int{4, 7} {
		simulate(t, nodes, Options{}, func(r *region) {
			r.oracle.setKeep(time.Hour)
			s, holders := closedSegment(r)
			r.setDraining(true, holders...)
			time.Sleep(20 * time.Second)
			for _, rec := range r.records() {
				if want := copies + min(copies, nodes-copies); rec.id() == s.ID && len(rec.Holders) != want {
					r.Errorf("its holders are %v, want %d", rec.Holders, want)
				}
			}
			for _, m := range holders {
				m.destroy()
			}
			for _, m := range holders {
				m.start() // with a new identity, so the old one is gone as if forgotten
			}
			r.setDraining(false, holders...)
			r.drain()
		})
	}
}
