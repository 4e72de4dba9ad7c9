package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// left returns the numbers of the frames that a node has left in a stretch of a segment.
func (r *region) left(m *machine, id ID, from, to int64) (numbers []uint64) {
	r.Helper()
	for payload, err := range m.running().FramesLeft(id, from, to) {
		if err != nil {
			r.Fatal(err)
		}
		numbers = append(numbers, binary.LittleEndian.Uint64(payload))
	}
	return numbers
}

// L93.
func TestFramesAfterDamageToEveryCopyAreRead(t *testing.T) {
	for _, c := range []struct {
		name  string
		flips []int64
		gone  []int
	}{
		{"the first payload", []int64{frameHeader}, []int{0}},
		{"two headers in a row", []int64{3 * sentFrame, 4*sentFrame + 9}, []int{3, 4}},
		{"two frames apart", []int64{2*sentFrame + 50, 7 * sentFrame}, []int{2, 7}},
	} {
		for _, open := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, " open ", open), func(t *testing.T) {
				simulate(t, 3, Options{}, func(r *region) {
					r.oracle.allowLoss()
					r.mustSend(r.machines[1], 20)
					id, holders := r.active(r.machines[1])
					time.Sleep(time.Second)
					if !open {
						r.awaitState(20*time.Second, id, "closed", closed)
					}
					want := r.left(holders[0], id, 0, 20*sentFrame)
					for _, m := range holders {
						m.kill()
						for _, at := range c.flips {
							m.disk.Flip(m.file(id), markSize+at)
						}
					}
					for _, m := range holders {
						m.start()
					}
					for _, i := range slices.Backward(c.gone) {
						want = slices.Delete(want, i, i+1)
					}
					s := r.awaitState(40*time.Second, id, "holed", func(s State) bool { return s.Holed && s.Readable == 20*sentFrame })
					r.await(10*time.Second, "it has three copies again", func() bool { return r.intactCopies(s) == 3 })
					for _, m := range holders {
						const within = 4 * sentFrame // a hole, in one case
						if got := slices.Concat(r.left(m, id, 0, within), r.left(m, id, within, s.Length)); !slices.Equal(got, want) {
							r.Errorf("%s has %v, not %v", m.name, got, want)
						}
						if err := readError(m.running().Node, id, 0, s.Length); !errors.Is(err, errHole) {
							r.Errorf("a reader that expects no hole gets %v", err)
						}
					}
					r.drain()
				})
			})
		}
	}
}

func TestNoHoleIsMadeWhileAHolderIsAway(t *testing.T) {
	simulate(t, 3, Options{}, func(r *region) {
		s, holders := closedSegment(r)
		holders[2].kill()
		for _, m := range holders[:2] {
			m.disk.Flip(m.file(s.ID), markSize+frameHeader)
			_ = readError(m.running().Node, s.ID, 0, s.Length) // which finds the damage
		}
		r.awaitState(35*time.Second, s.ID, "away", func(s State) bool { return s.Away })
		holders[2].start()
		r.await(10*time.Second, "all copies are whole", func() bool { return r.intactCopies(s) == 3 })
		r.drain()
	})
}
