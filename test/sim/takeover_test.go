package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// lateAndTimely has two spans acknowledged every 2 s, for some time. One of them is for the window before last.
func (w *world) lateAndTimely(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * time.Second) {
		n := int(time.Now().Unix()%1e6) * 2
		w.oracle.add(spanAt(n, time.Now()), spanAt(n+1, time.Now().Add(-100*time.Second)))
	}
}

// The segments hold late spans, of which some are counted and some are not. Only the fingerprints tell which.
func TestARegionThatLosesItsEtcdCountsLateSpansAndResendsOnce(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, busy := range []time.Duration{3*time.Minute + 10*time.Second, 3*time.Minute + 24*time.Second, 3*time.Minute + 50*time.Second} {
		for _, linked := range []bool{true, false} {
			t.Run(fmt.Sprint(busy, " ", linked), func(t *testing.T) {
				t.Parallel()
				quietly(t, 81, func(w *world) {
					if !linked {
						w.cutLink()
					}
					w.lateAndTimely(busy)
					for range 2 { // the second time, it takes over what it took over before
						w.loseEtcd()
						w.oracle.resend(w.oracle.recent(2 * time.Minute))
						w.lateAndTimely(2 * time.Minute)
					}
					w.requireAllCounted()
				})
			})
		}
	}
}

// refound starts two edges with empty disks, and leaves the third off. No etcd data is left.
func (w *world) refound() {
	crashAll(w.edges...)
	empty := coord.NewMem(len(w.edges))
	empty.Epoch = time.Now().Unix()
	for i, m := range w.edges {
		if m.etcd = empty; i < 2 {
			m.replaceDisk(vfs.NewMem())
			m.start()
		}
	}
}

// The only edge that kept its disk comes back after the region has gone on. It has models that were never shipped.
func TestModelsAndSegmentsThatTurnUpAfterARebuildCountOnce(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, linked := range []bool{true, false} {
		t.Run(fmt.Sprint(linked), func(t *testing.T) {
			t.Parallel()
			quietly(t, 82, func(w *world) {
				if !linked {
					w.cutLink()
				}
				w.lateAndTimely(6*time.Minute + 40*time.Second)
				w.refound()
				w.center.heal()
				w.lateAndTimely(4 * time.Minute)
				w.edges[2].start()
				w.lateAndTimely(3 * time.Minute)
				w.requireAllCounted()
			})
		})
	}
}

// The first edge has short copies of the segments, and the second none. The third comes late with the whole ones.
func TestALongerCopyOfASegmentCountsOnceWhenItTurnsUp(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, away := range []time.Duration{50 * time.Second, 5 * time.Minute} { // while the segment is still listed, and after that
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			t.Parallel()
			quietly(t, 83, func(w *world) {
				w.oracle.add(spanAt(1, time.Now()))
				time.Sleep(time.Second)
				short := w.edges[0].disk.Clone()
				w.oracle.add(spanAt(2, time.Now()))
				time.Sleep(time.Second)
				w.refound()
				crashAll(w.edges[0])
				w.edges[0].replaceDisk(short)
				w.edges[0].start()
				time.Sleep(away)
				w.edges[2].start()
				time.Sleep(5 * time.Minute)
				w.requireAllCounted()
			})
		})
	}
}

func TestFingerprintsThatNobodyTakesOverAreDeleted(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 84, func(w *world) {
		w.everyFewSeconds(3 * time.Minute)
		time.Sleep(position.KeepFingerprints + 3*time.Minute)
		w.everyFewSeconds(time.Minute)
		time.Sleep(3 * time.Minute)
		w.loseEtcd()
		time.Sleep(20 * time.Minute)
		named, err := w.edges[0].member.Load().List(w.t.Context(), "store/file/")
		w.must(err)
		files := slices.DeleteFunc(w.edges[0].disk.Files(), func(name string) bool { return !strings.HasPrefix(name, "store/") })
		if len(named) == 0 || len(files) != len(named) {
			w.t.Errorf("%d files are named, and an edge has %v", len(named), files)
		}
	})
}
