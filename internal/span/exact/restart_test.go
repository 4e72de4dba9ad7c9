package exact_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span"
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

// cutPower starts every node again with only what it had synced, and heals the link.
func (r *region) cutPower() {
	for _, name := range r.Names {
		r.Disks[name].Crash(0)
		r.Disks[name] = r.Disks[name].Clone()
	}
	r.Stop()
	for _, name := range r.Names {
		r.Start(name)
	}
	r.wan.Heal()
	time.Sleep(2 * time.Minute)
}

// L61.
func TestTheSampleOutlivesAPowerCutOfAllNodes(t *testing.T) {
	for _, failing := range []vfs.Op{"nothing", vfs.OpCreate, vfs.OpWrite, vfs.OpSync} {
		t.Run("after "+string(failing)+" failed", func(t *testing.T) {
			simulate(t, usual, func(w *world) {
				r := w.regions["r1"]
				r.wan.Cut()
				mended := time.Now().Add(3 * time.Second)
				for _, disk := range r.Disks {
					disk.SetFault(func(op vfs.Op, name string) error {
						if op == failing && strings.HasPrefix(name, "waiting-traces") && time.Now().Before(mended) {
							return syscall.ENOSPC
						}
						return nil
					})
				}
				want := kept(w.play(10*time.Second, 20, 10, w.randomID), 2)
				r.cutPower()
				if whole, _ := w.stored(want); whole != len(want) {
					w.t.Errorf("%d of %d sampled traces are whole", whole, len(want))
				}
			})
		})
	}
}

func TestASmallDiskKeepsTheSampleOfAWholeCut(t *testing.T) {
	small := usual
	small.ring = 1 << 20
	simulate(t, small, func(w *world) {
		r := w.regions["r1"]
		r.wan.Cut()
		var halves [2][]span.TraceID
		for i := range halves {
			halves[i] = kept(w.play(30*time.Second, 80, 1000, w.randomID), 2)
		}
		for name, disk := range r.Disks {
			if b, _ := vfs.ReadFile(disk, "waiting-traces"); len(b) > 1<<20/8 {
				w.t.Errorf("%s has %d bytes of the sample on its disk", name, len(b))
			}
		}
		r.cutPower()
		for i, half := range halves {
			if whole, _ := w.stored(half); whole < 10 {
				w.t.Errorf("%d of the %d sampled traces of half %d are whole", whole, len(half), i+1)
			}
		}
	})
}

// V36: release 2416ff7 reads only version 1.
func TestTheCentersRepliesAreOfTheFirstVersion(t *testing.T) {
	var plan exact.Plan
	reply := exact.PackReply(exact.Plan{Cursor: 7}, []exact.Piece{{Trace: [16]byte{1}}})
	if pieces, err := exact.Unpack(reply, &plan); err != nil || len(pieces) != 1 || plan.Cursor != 7 || codec.VersionOf(reply) != 1 {
		t.Errorf("version %d gives %v, %v, %v", codec.VersionOf(reply), plan, pieces, err)
	}
}

// K11. The backlog fits what the cut's time has earned, but not what a few rounds do.
func TestTheSampleOfACutOutlivesAFailedDelivery(t *testing.T) {
	slow := usual
	slow.bits = 2e6
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint(fails), func(t *testing.T) {
			simulate(t, slow, func(w *world) {
				r := w.regions["r1"]
				r.wan.Cut()
				want := kept(w.play(4*time.Minute, 20, 200, w.randomID), 2)
				r.loses.Store(fails)
				r.wan.Heal()
				time.Sleep(2 * time.Minute)
				if whole, _ := w.stored(want); whole != len(want) {
					w.t.Errorf("%d of %d sampled traces are whole", whole, len(want))
				}
			})
		})
	}
}
