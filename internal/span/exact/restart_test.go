package exact_test

import (
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/exact"
)

// restartAll restarts every node of a region whose link is cut. With sudden, none gets to write anything as it stops.
func restartAll(t *testing.T, sudden bool) {
	simulate(t, usual, func(w *world) {
		r := w.regions["r1"]
		r.wan.Cut()
		want := kept(w.play(time.Minute, 20, 10, w.randomID), 2)
		for range 2 {
			for _, name := range r.Names {
				if sudden {
					r.Disks[name] = r.Disks[name].Clone()
				}
			}
			r.Stop()
			for _, name := range r.Names {
				r.Start(name)
			}
			time.Sleep(20 * time.Second)
		}
		r.wan.Heal()
		time.Sleep(2 * time.Minute)
		if whole, _ := w.stored(want); whole != len(want) {
			w.t.Errorf("%d of %d sampled traces are whole", whole, len(want))
		}
	})
}

func TestTheSampleOutlivesARestartOfAllNodes(t *testing.T) { restartAll(t, false) }

func TestTheSampleOutlivesACrashOfAllNodes(t *testing.T) { restartAll(t, true) }

// V36: release 2416ff7 reads only version 1.
func TestTheCentersRepliesAreOfTheFirstVersion(t *testing.T) {
	var plan exact.Plan
	reply := exact.PackReply(exact.Plan{Cursor: 7}, []exact.Piece{{Trace: [16]byte{1}}})
	if pieces, err := exact.Unpack(reply, &plan); err != nil || len(pieces) != 1 || plan.Cursor != 7 || codec.VersionOf(reply) != 1 {
		t.Errorf("version %d gives %v, %v, %v", codec.VersionOf(reply), plan, pieces, err)
	}
}
