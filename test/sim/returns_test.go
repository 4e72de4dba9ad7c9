package sim

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/testenv"
)

// Five of eight edges go, so some segments have no holder left. They return after the operator has given them up.
func TestSegmentsThatWereDeclaredLostCountWhenTheirNodesReturn(t *testing.T) {
	testenv.Long(t)
	for _, seed := range []uint64{90, 91} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 8, nil, func(w *world) {
				w.oracle.lossy = true
				time.Sleep(time.Minute)
				gone := w.edges[3:]
				crashAll(gone...)
				time.Sleep(90 * time.Second)
				lost, err := leader.DeclareLost(w.t.Context(), w.edges[0].peer, w.holder(leader.Role).cfg.Peer)
				w.must(err)
				if time.Sleep(3 * time.Minute); len(lost.Segments) == 0 || marked(w.windowsNow(), "lost") == 0 {
					w.t.Fatal("nothing was lost")
				}
				former := w.holder(leader.Role) // its successor knows only what etcd says
				former.crash()
				former.start()
				for _, m := range gone {
					m.start()
					time.Sleep(40 * time.Second)
				}
				time.Sleep(2 * time.Minute)
				for _, win := range w.settle() {
					_, acked := w.oracle.tally(win.Start, func(s *sentSpan) bool { return !s.acked.IsZero() })
					_, sent := w.oracle.tally(win.Start, anySpan)
					if win.marked("twice") { // a few requests are resends, and their fingerprints went with the nodes
						sent += sent / 20
					}
					if win.Spans < acked || win.Spans > sent {
						w.t.Errorf("%d spans were acknowledged for %+v", acked, win)
					}
				}
			})
		})
	}
}
