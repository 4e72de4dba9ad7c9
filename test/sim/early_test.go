package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// bushy has so many traces acknowledged. They have the same root and hardly ever the same shape, so one slot gets large trees.
func (w *world) bushy(rng *rand.Rand, traces int) {
	spans := w.oracle.newSpans(traces * 10)
	w.oracle.mu.Lock()
	for trace := range slices.Chunk(spans, 10) {
		for i, s := range trace {
			if s.trace, s.id, s.parent, s.name = trace[0].trace, uint64(i+1), 0, "root"; i > 0 {
				s.parent, s.name = 1+rng.Uint64N(uint64(i)), string(rune('a'+rng.IntN(6)))
			}
		}
	}
	w.oracle.mu.Unlock()
	for batch := range slices.Chunk(spans, 500) {
		w.oracle.retry(w.t.Context(), rng, 0, 1000, func(m *machine) bool { return w.oracle.offer(w.t.Context(), m, batch) })
	}
}

// The commit is held up for as long as the trees take to cross.
func TestTreesCrossTheLinkBeforeTheirCommit(t *testing.T) {
	testenv.Long(t)
	const bytesPerSecond = 8000
	simulate(t, 92, 3, func(c *config.Node) { c.Window, c.LinkRate = time.Minute, 8*bytesPerSecond }, func(w *world) {
		w.oracle.finish()
		w.untilSecond(0)
		w.untilSecond(20)
		var held atomic.Bool
		held.Store(true)
		w.edges[0].etcd.SetFaultByKeys(func(_ string, puts []string, applied bool) error {
			return errIf(held.Load() && !applied && slices.ContainsFunc(puts, func(key string) bool { return strings.HasPrefix(key, "spool/entry/") }), syscall.EIO)
		})
		start := time.Now().Truncate(time.Minute)
		w.bushy(w.rng, 6000)
		w.untilSecond(35)
		held.Store(false)
		released := time.Now()
		windows := w.settle()
		win := windows[slices.IndexFunc(windows, func(win window) bool { return win.Start.Equal(start) })]
		if link := time.Duration(win.ModelBytes) * time.Second / bytesPerSecond; link < 5*time.Second || win.AppliedAt.Sub(released) > link/2 {
			w.t.Errorf("a model that takes %v of the link was applied %v after it could be committed", link, win.AppliedAt.Sub(released))
		}
	})
}
