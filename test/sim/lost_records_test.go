package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

// requireAllCounted settles, and fails unless every window counts exactly its acknowledged spans.
func (w *world) requireAllCounted() {
	w.t.Helper()
	for _, win := range w.settle() {
		_, acked := w.oracle.tally(win.Start, func(s *sentSpan) bool { return !s.acked.IsZero() })
		if _, sent := w.oracle.tally(win.Start, anySpan); win.Spans < acked || win.Spans > sent {
			w.t.Errorf("%d spans were acknowledged and %d sent for %+v", acked, sent, win)
		}
	}
}

// everyFewSeconds has a span acknowledged every 5 s, for some time.
func (w *world) everyFewSeconds(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Second) {
		w.oracle.add(spanAt(int(time.Now().Unix()%1e6), time.Now()))
	}
}

func TestARegionThatLosesItsEtcdCountsEachSpanOnce(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{0, 3 * time.Minute, 40 * time.Minute} {
		for _, linked := range []bool{true, false} {
			t.Run(fmt.Sprint(down, " ", linked), func(t *testing.T) {
				t.Parallel()
				quietly(t, 63, func(w *world) {
					if !linked { // so that the region has to take over its spool too
						w.cutLink()
					}
					for range 3 {
						var many []*sentSpan
						for n := range 100 {
							many = append(many, spanAt(int(time.Now().Unix()%1e4)*1e6+n, time.Now()))
							many[n].name = fmt.Sprint("op ", n)
						}
						w.oracle.add(many...)
						w.everyFewSeconds(50 * time.Second)
					}
					crashAll(w.edges...)
					time.Sleep(down)
					w.loseEtcd()
					time.Sleep(time.Minute)
					w.requireAllCounted()
				})
			})
		}
	}
}

// restartPassedOver restarts the edges as nodes that saw more committed than their etcd now has.
func (w *world) restartPassedOver() {
	crashAll(w.edges...)
	for _, m := range w.edges {
		kept := path.Join(coord.KeptDir, "1", "segments")
		files, err := m.disk.List("segments")
		w.must(err)
		w.must(m.disk.MkdirAll(kept))
		for _, f := range files {
			w.must(vfs.WriteAtomic(m.disk, path.Join(kept, f.Name), nil))
		}
		m.start()
	}
}

// Two voters start from logs that end before a segment was registered. The nodes that saw that have kept their files.
func TestSegmentsThatAStartPassedOverAreCounted(t *testing.T) {
	t.Parallel()
	quietly(t, 64, func(w *world) {
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		_, err := w.edges[0].member.Load().Txn(w.t.Context(), nil, coord.DeleteRange("segments/", "segments0"))
		w.must(err)
		w.restartPassedOver()
		time.Sleep(5 * time.Minute)
		w.requireOnce(s)
	})
}

// Former voters start from a log that is minutes old. A segment that they passed over was begun in a window
// that the center has, and goes on into one that it lacks.
func TestAPassedOverSegmentCountsPastTheCentersLastWindow(t *testing.T) {
	t.Parallel()
	quietly(t, 67, func(w *world) {
		kv := w.edges[0].member.Load()
		records := func() []coord.Entry {
			synctest.Wait() // so that nothing writes until time passes
			all, err := kv.List(w.t.Context(), "")
			w.must(err)
			return slices.DeleteFunc(all, func(e coord.Entry) bool { return strings.HasPrefix(e.Key, "coord/") })
		}
		old := records()
		for end := time.Now().Add(4 * time.Minute).Truncate(time.Minute).Add(40 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
			w.oracle.add(spanAt(int(time.Now().Unix()%1e6), time.Now()))
		}
		var ops []coord.Op
		for _, e := range records() {
			if !slices.ContainsFunc(old, func(o coord.Entry) bool { return o.Key == e.Key }) {
				ops = append(ops, coord.Delete(e.Key))
			}
		}
		for _, e := range old {
			ops = append(ops, coord.Put(e.Key, e.Value))
		}
		_, err := kv.Txn(w.t.Context(), nil, ops...)
		w.must(err)
		w.restartPassedOver()
		time.Sleep(5 * time.Minute)
		w.requireAllCounted()
	})
}

func TestCopiesThatWereCountedCountNoMoreInANewEpoch(t *testing.T) {
	t.Parallel()
	quietly(t, 65, func(w *world) {
		w.everyFewSeconds(time.Minute)
		crashAll(w.edges[2])
		time.Sleep(20 * time.Minute)
		crashAll(w.edges...)
		w.edges[0].etcd.Epoch++
		for _, m := range w.edges {
			m.start()
		}
		time.Sleep(5 * time.Minute)
		w.requireAllCounted()
		for _, m := range w.edges {
			for _, dir := range []string{"segments", "segments.kept"} {
				files, _ := m.disk.List(dir) // the second should not exist
				for _, f := range files {
					if f.Name[0] == '0' {
						w.t.Errorf("%s still has %s/%s", m.cfg.Name, dir, f.Name)
					}
				}
			}
		}
	})
}
