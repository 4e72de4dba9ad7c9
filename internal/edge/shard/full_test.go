package shard

import (
	"testing"

	"tracefold/internal/edge/cut"
)

// D14+: on one core, the worker's next turn comes only once that window is merged.
func TestAFullWindowStopsIntakeOnlyUntilItsSeal(t *testing.T) {
	r := newRig(t)
	w := &worker{assembler: r.a, changed: make(chan struct{})}
	w.fit = newFit(Config{Schedule: r.a.schedule}, &cut.State{Next: epoch}, 1, func() {})
	w.full.Store(true)
	if w.seal(); w.full.Load() {
		t.Error("intake stays stopped")
	}
}
