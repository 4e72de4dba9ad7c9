package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
)

// Only the first frame of each segment is damaged, in every copy. The last span lies in a sound frame.
func TestARecoveredSegmentWithADamagedStartCountsItsSoundFrames(t *testing.T) {
	t.Parallel()
	quietly(t, 93, func(w *world) {
		last := spanAt(1, time.Now().Add(-2*time.Minute))
		for i := range 20 {
			w.oracle.add(spanAt(2+i, time.Now()))
		}
		w.oracle.add(last)
		crashAll(w.edges...)
		const firstPayload = 17 + 12 // past the headers of the file and of its first frame
		for _, m := range w.edges {
			for _, name := range m.disk.Files() {
				if strings.HasSuffix(name, ".seg") {
					m.disk.Flip(name, firstPayload)
				}
			}
		}
		emptyEtcd(w.edges...)
		w.startEdges()
		time.Sleep(5 * time.Minute)
		w.requireOnce(last)
	})
}

// L93: the damaged frame holds a span, and defines what the later ones use. Other segments of its writer define that too.
func TestTheFramesAfterDamageToEveryCopyCount(t *testing.T) {
	t.Parallel()
	for _, loseEtcd := range []bool{false, true} {
		t.Run(fmt.Sprint("etcd's data lost: ", loseEtcd), func(t *testing.T) {
			t.Parallel()
			quietly(t, 93, func(w *world) {
				w.untilSecond(0)
				const requests = 200
				first := time.Now()
				for i := range requests {
					w.oracle.add(spanAt(1+i, first))
					time.Sleep(200 * time.Millisecond)
				}
				crashAll(w.edges...)
				damaged := ""
				for _, m := range w.edges {
					for _, name := range m.disk.Files() {
						at := bytes.Index(m.disk.Peek(name), []byte(spanAt(1, first).name))
						if strings.HasSuffix(name, ".seg") && at >= 0 && name == cmp.Or(damaged, name) && m.disk.Flip(name, int64(at)) {
							damaged = name
						}
					}
				}
				if loseEtcd {
					emptyEtcd(w.edges...)
				}
				w.startEdges()
				time.Sleep(5 * time.Minute)
				operations, err := w.oracle.fetch("operations?" + w.oracle.rangeOf(w.windowAt(first)))
				w.must(err)
				if win := w.windowAt(first); win.Spans != requests-1 || !win.marked("lost with the nodes") || bytes.Count(operations, []byte(`"operation"`)) != 1 {
					w.t.Errorf("one of %d spans was damaged: %+v, %s", requests, win, operations)
				}
			})
		})
	}
}

// The span is in no model. The region loses etcd's data twice while its holders are away, so the last receipt does not know its writer.
func TestAnOldSegmentThatNoRecordSpeaksForCounts(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("segments/", stay...)
		time.Sleep(40 * time.Second)
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		crashAll(gone...)
		mendDisks(stay...)
		w.everyFewSeconds(30 * time.Second)
		time.Sleep(30 * time.Second)
		w.deleteStoredFiles(stay...)
		for range 2 {
			w.everyFewSeconds(20 * time.Second)
			time.Sleep(20 * time.Second)
			crashAll(stay...)
			emptyEtcd(w.edges...)
			w.startAllBut(gone...)
			time.Sleep(40 * time.Second)
			_, err := leader.DeclareLost(w.t.Context(), stay[0].peer, w.holder(leader.Role).cfg.Peer)
			w.must(err)
			time.Sleep(20 * time.Second)
		}
		w.startAllBut()
		time.Sleep(time.Minute)
		for _, m := range gone {
			if slices.ContainsFunc(m.disk.Files(), func(name string) bool {
				return strings.HasPrefix(name, "segments.kept/") && bytes.Contains(m.disk.Peek(name), []byte(s.name))
			}) {
				w.t.Errorf("a span was acknowledged, and on %s its segment is in segments.kept", m.cfg.Name)
			}
		}
	})
}
