package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/testenv"
)

// Five of eight edges go, so some segments have no holder left. They return after the operator has given them up.
func TestSegmentsThatWereDeclaredLostCountWhenTheirNodesReturn(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, seed := range []uint64{90, 91} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 8, nil, func(w *world) {
				w.oracle.lossy = true
				time.Sleep(time.Minute)
				gone, crashed := w.edges[3:], time.Now()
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
					if win.marked("twice") { // fingerprints went with the nodes, so a resend that was not committed by then can count again
						_, resent := w.oracle.tally(win.Start, func(s *sentSpan) bool {
							return s.offered.Before(crashed) && s.resent.After(crashed.Add(-w.cfg.Window-w.cfg.Grace))
						})
						sent += resent
					}
					if win.Spans < acked || win.Spans > sent {
						w.t.Errorf("%d spans were acknowledged for %+v", acked, win)
					}
				}
			})
		})
	}
}

func TestSpansThatCameInTheGraceCountOnceThoughTheirFingerprintsAreLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, late := range []time.Duration{-3 * time.Second, 0, 25 * time.Second} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			t.Parallel()
			returnWithoutFingerprints(t, late, 1)
		})
	}
}

// A trace goes into a window by its first span, which is here on another edge than the rest, and up to 13 s earlier.
func TestTracesThatCameInTheGraceCountOnceThoughTheirFingerprintsAreLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, late := range []time.Duration{0, 25 * time.Second} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			t.Parallel()
			returnWithoutFingerprints(t, late, 14)
		})
	}
}

// returnWithoutFingerprints has five edges go when the first part of their open segments is committed, and return after they were given up.
// Nothing is sent twice, so every window must be exact. A trace gets a span each second, and has up to longest.
func returnWithoutFingerprints(t *testing.T, late time.Duration, longest int) {
	simulateNow(t, 94, 8, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("store/", stay...) // so that every fingerprint goes with the others
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(160 * time.Second)))
		for second := range 43 { // until 3 s after the seal
			for i, m := range w.edges {
				s := spanAt(second*len(w.edges)+i, time.Now().Add(-late))
				if lane := (i + second) % len(w.edges); longest > 1 {
					length := longest - lane
					s.trace, s.id, s.parent = 1<<40+uint64(second/length*len(w.edges)+lane), uint64(second%length+1), uint64(second%length)
				}
				w.oracle.mu.Lock()
				w.oracle.spans = append(w.oracle.spans, s)
				w.oracle.mu.Unlock()
				if !w.oracle.offer(w.t.Context(), m, []*sentSpan{s}) {
					w.t.Fatal("a span was refused")
				}
			}
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		}
		crashAll(gone...)
		w.deleteStoredFiles(gone...)
		mendDisks(stay...)
		time.Sleep(90 * time.Second)
		lost, err := leader.DeclareLost(w.t.Context(), w.edges[0].peer, w.holder(leader.Role).cfg.Peer)
		if w.must(err); len(lost.Segments) == 0 {
			w.t.Fatal("nothing was lost")
		}
		time.Sleep(3 * time.Minute)
		for _, m := range gone {
			m.start()
		}
		time.Sleep(time.Minute)
		w.requireAllCounted()
	})
}

func TestTheSameRequestCountsOnceThoughItsYoungFingerprintsAreDeclaredLost(t *testing.T) {
	t.Parallel()
	resendWithoutFingerprints(t, false)
}

func TestTheSameRequestCountsOnceThoughItsFingerprintsGoJustAfterIt(t *testing.T) {
	t.Parallel()
	resendWithoutFingerprints(t, true)
}

// resendWithoutFingerprints sends one request again while its fingerprints are away, or also just before they go, and another once they are declared lost.
func resendWithoutFingerprints(t *testing.T, justBefore bool) {
	simulateNow(t, 94, 6, nil, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("store/", stay...)
		time.Sleep(30 * time.Second)
		early, late := spanAt(1, time.Now()), spanAt(2, time.Now())
		w.oracle.add(early)
		w.oracle.add(late)
		time.Sleep(30 * time.Second)
		if justBefore {
			w.oracle.resend([]*sentSpan{early})
		}
		w.loseAllButDigests(gone)
		time.Sleep(40 * time.Second)
		w.oracle.resend([]*sentSpan{early})
		_, err := leader.DeclareLost(w.t.Context(), stay[0].peer, w.holder(leader.Role).cfg.Peer)
		w.must(err)
		w.oracle.resend([]*sentSpan{late})
		if time.Sleep(time.Minute); w.windowAt(early.end).Spans != 2 {
			w.t.Errorf("two spans were acknowledged for %+v", w.windowAt(early.end))
		}
	})
}

// The resend is on the nodes that go, beside a late span that comes only once. They return with their segments, but without the fingerprints.
func TestTheSameRequestCountsOnceThoughItReturnsAfterItsFingerprintsWereDeclaredLost(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("s", stay...) // both store and segments
		time.Sleep(40 * time.Second)
		first := spanAt(1, time.Now())
		w.oracle.add(first)
		time.Sleep(33 * time.Second)
		w.oracle.resend([]*sentSpan{first})
		w.oracle.add(spanAt(2, first.end))
		w.loseAllButDigests(gone)
		time.Sleep(40 * time.Second)
		lost, err := leader.DeclareLost(w.t.Context(), stay[0].peer, w.holder(leader.Role).cfg.Peer)
		if w.must(err); len(lost.Segments) == 0 {
			w.t.Fatal("nothing was lost")
		}
		time.Sleep(2 * time.Minute)
		w.deleteStoredFiles(gone...)
		w.startAllBut()
	})
}

// loseAllButDigests cuts the power, and starts all edges but some. The digests that those have get a copy on a voter.
func (w *world) loseAllButDigests(gone []*machine) {
	crashAll(w.edges...)
	for _, m := range gone {
		for _, name := range m.disk.Files() {
			if data, _ := vfs.ReadFile(m.disk, name); bytes.Contains(data, []byte(position.DigestsDir)) {
				w.must(vfs.WriteAtomic(w.edges[0].disk, name, data))
			}
		}
	}
	w.startAllBut(gone...)
}
