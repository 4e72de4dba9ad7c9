package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// sendNewNames has one request acknowledged, with so many operations whose names do not compress.
func (w *world) sendNewNames(n int) {
	spans := w.oracle.newSpans(n)
	for _, s := range spans {
		s.name = strings.Map(func(rune) rune { return 'g' + w.rng.Int32N(20) }, strings.Repeat(" ", 34))
	}
	if !w.oracle.offer(w.t.Context(), w.edges[0], spans) {
		w.t.Fatal("the request was refused")
	}
}

func TestAModelThatIsLargerThanTheSpoolStaysOutWhenTheLinkFailsAtItsSeal(t *testing.T) {
	t.Parallel()
	passLargeModel(t, func(*world) {})
}

func TestAModelThatIsLargerThanTheSpoolLeavesItWhenTheLinkFailsAfterItsCommit(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "D22", `past its bound of`)
	passLargeModel(t, func(w *world) {
		for end := time.Now().Add(time.Minute); w.edges[0].edge.Load().Status().SpoolBytes == 0 && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
	})
}

// passLargeModel seals a window whose counts are larger than the spool, and cuts the link once wait returns.
func passLargeModel(t *testing.T, wait func(*world)) {
	const bound = 4 << 10
	simulateNow(t, 93, 3, func(c *config.Node) { c.SpoolBytes = bound }, func(w *world) {
		w.oracle.finish()
		time.Sleep(40 * time.Second)
		w.awaitSeal()
		time.Sleep(time.Second)
		w.sendNewNames(2000)
		w.awaitSeal()
		wait(w)
		w.cutLink()
		time.Sleep(time.Minute)
		if status := w.edges[0].edge.Load().Status(); status.SpoolBytes > bound {
			w.t.Errorf("the spool has %d bytes, past its bound of %d", status.SpoolBytes, bound)
		}
	})
}

// One request has more new names than the spool has room for: in all, or beside what it holds.
func TestCountsThatDoNotFitTheSpoolWaitInTheirSegments(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range []struct {
		bound  config.Bytes
		bursts []int
		cut    time.Duration
	}{{4 << 10, []int{2000}, 40 * time.Minute}, {48 << 10, []int{400, 2200}, 5 * time.Minute}, {4 << 10, []int{2000}, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, 92, 3, func(n *config.Node) { minuteWindows(n); n.SpoolBytes = c.bound }, func(w *world) {
				w.oracle.finish()
				if time.Sleep(2 * time.Minute); c.cut > 0 {
					w.cutLink()
				}
				for _, names := range c.bursts {
					w.sendNewNames(names)
					time.Sleep(90 * time.Second)
				}
				for waited := time.Duration(0); waited < c.cut; waited += time.Minute {
					status := w.edges[0].edge.Load().Status()
					if status.SpoolBytes > int64(c.bound) || !strings.Contains(status.Pushback, "counts of the next window") {
						w.t.Fatalf("after %v the spool has %d bytes of %d, and push-back says %q", waited, status.SpoolBytes, c.bound, status.Pushback)
					}
					if m := w.holder(leader.Role); waited == 2*time.Minute {
						m.crash()
						m.start()
						w.cutLink() // which a start mends
					}
					time.Sleep(time.Minute)
				}
				w.center.heal()
				time.Sleep(time.Minute)
				if status := w.edges[0].edge.Load().Status(); status.Pushback != "" {
					w.t.Errorf("a minute after the cut: %s", status.Pushback)
				}
				w.requireFresh(2 * time.Minute)
				w.requireAllCounted()
			})
		})
	}
}
