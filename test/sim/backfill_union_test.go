package sim

import (
	"fmt"
	"testing"
	"time"
)

// Y22: the backlog has 36,000 cells, and an edge's share is 31,250.
func TestOneEdgeOfManyTakesAModestBacklog(t *testing.T) {
	simulate(t, 75, 8, minuteWindows, func(w *world) {
		const ops, windows = 2000, 18
		w.oracle.finish()
		w.awaitSeal()
		for late := range windows {
			spans := make([]*sentSpan, ops)
			for op := range spans {
				spans[op] = spanAt(late*ops+op, time.Now().Add(-time.Duration(20+late)*time.Minute))
				spans[op].name = fmt.Sprintf("op%c%c%c", 'g'+op%20, 'g'+op/20%20, 'g'+op/400)
			}
			if !w.oracle.offer(w.t.Context(), w.edges[7], spans) {
				w.t.Fatalf("it was paced after %d windows", late)
			}
		}
	})
}
