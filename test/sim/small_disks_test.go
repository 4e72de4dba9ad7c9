package sim

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

const smallDisk = 2 << 20

func smallDisks(c *config.Node) { minuteWindows(c); c.DiskBytes, c.RecallBytes = smallDisk, 1 }

// enlargeCenter keeps the center from expiring history, as it would on a disk like the edges'.
func (w *world) enlargeCenter() {
	w.center.crash()
	w.center.cfg.DiskBytes = 8 << 30
	w.center.start()
}

// offerLarge offers spans each second that take far more in a segment than their fingerprints and keys do.
// It returns how many requests were refused.
func (w *world) offerLarge(d time.Duration) (refused int) {
	for range d / time.Second {
		spans := w.oracle.newSpans(90)
		for _, s := range spans {
			s.odd = func(out ptrace.Span) {
				for _, key := range strings.Fields("a b c d e f g h") {
					out.Attributes().PutStr(key, fmt.Sprintf("%040d", s.trace))
				}
			}
		}
		if !w.oracle.offer(w.t.Context(), w.edges[0], spans) {
			refused++
		}
		time.Sleep(time.Second)
	}
	return refused
}

func TestSegmentsMayTakeOverHalfOfTheFreeSpace(t *testing.T) {
	t.Parallel()
	simulateNow(t, 71, 3, smallDisks, func(w *world) {
		w.enlargeCenter()
		w.oracle.finish()
		for _, m := range w.edges {
			m.disk.SetCapacity(smallDisk)
		}
		time.Sleep(time.Minute)
		if refused := w.offerLarge(4 * time.Minute); refused > 0 {
			w.t.Errorf("%d requests were refused", refused)
		}
		w.settle()
	})
}

// sharedDisks gives a reserve that holds several seconds of a flood, on disks that other programs will mostly fill.
func sharedDisks(c *config.Node) { smallDisks(c); c.DiskBytes, c.SpoolBytes = 8<<20, 500_000 }

// floodWithLateSpans has the last three of six edges hold all fingerprints, and fills the disks with late spans that need them.
// Those three crash before that, or stay away after a power loss that follows it.
// The spans are then set aside, whole, or left in their segments, and the commits must go on.
func (w *world) floodWithLateSpans(crashFirst bool) {
	stay, gone := w.edges[:3], w.edges[3:]
	w.enlargeCenter()
	refuseWrites("store/", stay...)
	time.Sleep(2 * time.Minute)
	w.oracle.finish()
	w.awaitSeal()
	time.Sleep(20 * time.Second) // the spool is empty
	for _, m := range w.edges {
		m.disk.SetCapacity(3 << 20)
	}
	old := w.oracle.recent(time.Hour)[0]
	if crashFirst {
		crashAll(gone...)
	}
	time.Sleep(20 * time.Second)
	for _, m := range stay { // any sooner, and repair could still give them a file's third copy
		m.disk.SetFault(nil)
	}
	w.awaitSeal()
	random := rand.NewChaCha8([32]byte{})
	for i := range 180 {
		spans := w.oracle.newSpans(10)
		for _, s := range spans {
			noise := make([]byte, 1000)
			_, _ = random.Read(noise)
			s.start, s.end = old.start, old.end
			s.odd = func(out ptrace.Span) {
				for j := range 10 {
					out.Attributes().PutStr(fmt.Sprint("k", j), hex.EncodeToString(noise[j*100:][:100]))
				}
			}
		}
		w.oracle.offer(w.t.Context(), stay[i%len(stay)], spans)
		time.Sleep(time.Second / 4)
	}
	if !crashFirst {
		crashAll(w.edges...) // so that no shard has read them yet
		for _, m := range stay {
			m.start()
		}
	}
	time.Sleep(3 * time.Minute)
	st := w.records().State
	var left int64
	for id, skip := range st.Skipped {
		left += st.Base[id] - skip.From
	}
	waiting := len(st.Deferred) > 0 || !crashFirst && left > 1<<20
	if age := time.Since(time.Unix(0, st.Next)); age > 2*time.Minute || !waiting {
		w.t.Errorf("%d files are set aside, %d bytes are left in segments, and a window of %s ago is not committed", len(st.Deferred), left, age)
	}
	w.settle()
}

func TestRoomIsKeptForRecordsThatAreSetAside(t *testing.T) {
	testenv.Long(t)
	simulate(t, 74, 6, sharedDisks, func(w *world) { w.floodWithLateSpans(true) })
}

func TestFullDisksCommitLateSpansWhoseFingerprintsLeaveAfterwards(t *testing.T) {
	testenv.Long(t)
	simulate(t, 74, 6, sharedDisks, func(w *world) { w.floodWithLateSpans(false) })
}

// Decoding a model takes the leader a fifth of a window at full load, so a region that did that while behind would hardly gain.
func TestALateCommitLeavesTheDecodingToTheCenterThoughDisksAreShort(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(*world)
		holds bool
	}{
		"on time":              {func(*world) {}, false},
		"late":                 {func(*world) {}, true},
		"late, with no center": {(*world).cutLink, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 72, 3, smallDisks, func(w *world) {
				w.enlargeCenter()
				w.oracle.finish()
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2 * time.Minute)))
				c.fault(w)
				w.offerLarge(3*time.Minute + w.cfg.Grace - 2*time.Second)
				window := w.records().State.Next
				if name != "on time" {
					crashAll(w.edges...)
					time.Sleep(35 * time.Second)
					for _, m := range w.edges {
						m.start()
					}
				}
				st := w.records().State
				for ; st.Next == window; st = w.records().State {
					time.Sleep(time.Second)
				}
				if slices.ContainsFunc(st.Retained, func(h position.Retained) bool { return h.Window == window }) != c.holds {
					w.t.Errorf("the window of %d was committed with %+v held", window, st.Retained)
				}
				w.center.heal()
				w.settle()
			})
		})
	}
}

// A node reads what it would refuse, to find resends. That must not take the cores from the commit that would free its disk.
func TestAFullNodeReadsFewRequestsWhileACommitIsDue(t *testing.T) {
	simulate(t, 73, 3, smallDisks, func(w *world) {
		w.oracle.finish()
		time.Sleep(2 * time.Minute)
		m, flood := w.edges[0], w.oracle.newSpans(10_000)
		readsAll := func() bool {
			for range 2 * background.Cores() { // each is a second's ration of one core
				if w.oracle.offer(w.t.Context(), m, flood) {
					w.t.Fatal("the disk is not full")
				}
			}
			return m.edge.Load().Admit(new(intake.Ticket)) == nil
		}
		w.awaitSeal()
		time.Sleep(20 * time.Second)
		free, size, _ := m.disk.Space()
		m.disk.SetCapacity(size - free + smallDisk/20)
		if time.Sleep(2 * time.Second); !readsAll() {
			w.t.Error("with nothing else to do, it passes over requests that may be resends")
		}
		w.oracle.resend(w.oracle.newSpans(1))
		refuseWrites("store/", w.edges...)
		w.awaitSeal()
		if time.Sleep(5 * time.Second); readsAll() {
			w.t.Error("it reads every request while a window waits for its commit")
		}
	})
}
