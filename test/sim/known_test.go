package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// requireOnce fails unless the window of a span, which is alone in it, counts one.
func (w *world) requireOnce(s *sentSpan) {
	w.t.Helper()
	if win := w.windowAt(s.end); win.Spans != 1 {
		w.t.Errorf("one span was acknowledged, and its window is %+v", win)
	}
}

// loseEtcd restarts the region with its files, but with nothing in etcd.
func (w *world) loseEtcd() {
	crashAll(w.edges...)
	empty := coord.NewMem(len(w.edges))
	empty.Epoch = time.Now().Unix()
	for _, m := range w.edges {
		m.etcd = empty
		m.start()
	}
}

// quietly starts a scenario in which the oracle sends nothing by itself.
func quietly(t *testing.T, seed uint64, scenario func(*world)) {
	simulateNow(t, seed, 3, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		scenario(w)
	})
}

func TestSegmentsOutliveTheRegionsEtcd(t *testing.T) {
	t.Parallel()
	quietly(t, 60, func(w *world) {
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		w.loseEtcd()
		time.Sleep(10 * time.Minute)
		w.requireOnce(s)
	})
}

func TestALateSpanCountsAfterItsRegionWasRebuilt(t *testing.T) {
	t.Parallel()
	quietly(t, 61, func(w *world) {
		s := spanAt(1, time.Now())
		time.Sleep(3 * time.Minute)
		w.loseEtcd()
		time.Sleep(3 * time.Minute)
		w.oracle.add(s)
		time.Sleep(5 * time.Minute)
		w.requireOnce(s)
	})
}

func TestAResendPastTheHorizonCountsOnce(t *testing.T) {
	t.Parallel()
	quietly(t, 62, func(w *world) {
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(20 * time.Minute)
		w.oracle.resend([]*sentSpan{s})
		time.Sleep(3 * time.Minute)
		w.requireOnce(s)
	})
}

func TestEveryWindowThatCountsAResendAfterFingerprintsWereDeclaredLostIsMarked(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	simulateNow(t, 12, 6, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.takeAwayEveryFingerprint()
		_, err := leader.DeclareLost(w.t.Context(), w.edges[0].peer, w.holder(leader.Role).cfg.Peer)
		w.must(err)
		time.Sleep(4 * time.Minute)
		for _, win := range w.windowsNow() {
			if _, sent := w.oracle.tally(win.Start, anySpan); win.Spans > sent && !win.marked("twice") {
				w.t.Errorf("%d spans were sent for %+v", sent, win)
			}
		}
	})
}

func TestTheSmallestSpoolKeepsItsBound(t *testing.T) {
	t.Parallel()
	const bound = 4 << 10
	simulateNow(t, 65, 3, func(c *config.Node) { c.SpoolBytes = bound }, func(w *world) {
		w.oracle.finish()
		time.Sleep(40 * time.Second)
		w.cutLink()
		var spans []*sentSpan
		for n := range 2000 {
			s := spanAt(n, time.Now())
			s.name = fmt.Sprint("op", strings.Map(func(r rune) rune { return r - '0' + 'a' }, fmt.Sprint(n*7919)))
			spans = append(spans, s)
		}
		for batch := range slices.Chunk(spans, 50) {
			w.oracle.offer(w.t.Context(), w.edges[0], batch) // a refusal is right too
		}
		time.Sleep(time.Minute)
		if status := w.edges[0].edge.Load().Status(); status.SpoolBytes > bound {
			w.t.Errorf("the spool has %d bytes, past its bound of %d", status.SpoolBytes, bound)
		}
	})
}

func TestAKeyThatIsDroppedDuringACutStaysInItsRegion(t *testing.T) {
	t.Parallel()
	quietly(t, 67, func(w *world) {
		w.cutLink()
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(3 * time.Minute)
		if win := w.windowAt(s.end); win.State != "pending" {
			w.t.Fatalf("%+v crossed the cut link", win)
		}
		crashAll(w.edges...)
		for _, m := range w.edges {
			m.cfg.DropKeys = []string{"tenant"}
			m.start()
		}
		w.center.heal()
		time.Sleep(3 * time.Minute)
		w.requireOnce(s)
		export, err := w.oracle.fetch("export?" + w.oracle.rangeOf(w.windowAt(s.end)))
		if w.must(err); bytes.Contains(export, []byte(`"tenant"`)) {
			w.t.Errorf("the center has the key: %s", export)
		}
	})
}

func TestALateSpanThatCameOnceMarksNoWindow(t *testing.T) {
	t.Parallel()
	quietly(t, 66, func(w *world) {
		first, late := spanAt(1, time.Now()), spanAt(2, time.Now())
		w.oracle.add(first)
		time.Sleep(20 * time.Minute)
		w.oracle.add(late)
		time.Sleep(3 * time.Minute)
		if win := w.windowAt(late.end); win.Spans != 2 || win.marked("") {
			w.t.Errorf("two spans came once each for %+v", win)
		}
	})
}
