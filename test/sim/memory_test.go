package sim

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

// Durations of every size make the flat table grow with each span.
func TestAShardOutOfMemoryPushesBackUntilItsSeal(t *testing.T) {
	simulate(t, 14, 3, minuteWindows, func(w *world) {
		crashAll(w.edges...)
		for _, m := range w.edges {
			m.cfg.MemoryBytes = 1 << 20
			m.start()
		}
		time.Sleep(2 * time.Minute)
		w.awaitSeal()
		var refused int
		for second := range 40 {
			batch := make([]*sentSpan, 3000)
			for i := range batch {
				took := time.Duration(math.Exp2(7 + 25*w.rng.Float64()))
				batch[i] = &sentSpan{trace: 1<<40 + uint64(second*len(batch)+i), id: 1, name: fmt.Sprint("op", i%12), start: time.Now().Add(-took), end: time.Now()}
			}
			w.oracle.mu.Lock()
			w.oracle.spans = append(w.oracle.spans, batch...)
			w.oracle.mu.Unlock()
			if !w.oracle.offer(w.t.Context(), w.edges[second%3], batch) {
				refused++
			}
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		for _, m := range w.edges {
			ticket := new(intake.Ticket)
			if err := cmp.Or(m.edge.Load().Admit(ticket), ticket.Refusal); err != nil {
				w.t.Errorf("after the seal, %s refuses: %v", m.cfg.Name, err)
			}
		}
		if windows := w.settle(); refused == 0 || marked(windows, position.Behind) == 0 {
			w.t.Errorf("%d batches were refused, in the windows %+v", refused, windows)
		}
	})
}
