package shard

import (
	"testing"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/span"
)

// D14+: on one core, the worker's next turn comes only once that window is merged.
func TestAFullWindowStopsIntakeOnlyUntilItsSeal(t *testing.T) {
	r := newRig(t)
	w := &worker{assembler: r.a, changed: make(chan struct{})}
	w.fit = newFit(Config{Schedule: r.a.schedule}, &position.State{Next: epoch}, 1, func() {})
	w.full.Store(true)
	if w.seal(); w.full.Load() {
		t.Error("intake stays stopped")
	}
}

func TestAWindowThatIsFullOfFingerprintsLeavesATrickleForLightSenders(t *testing.T) {
	const room = 1 << 20
	r := newRig(t)
	w := &worker{node: new(Node), assembler: r.a, accounts: accounts{windows: memory.Fixed(room)}, ceiling: ceiling{window: time.Minute}}
	w.fit = newFit(Config{Schedule: r.a.schedule}, &position.State{Next: epoch}, 1, func() {})
	w.ceiling.read(50_000, 1000, room/spanBytes)
	limit := func() int64 {
		full, _ := w.fitMemory()
		w.full.Store(full)
		return w.memoryLimit()
	}
	for n := uint64(1); limit() == 0; n++ {
		w.assembler.index.Add(dedup.SpanKey(epoch, span.Fingerprint{Hash: n * 0x9e3779b97f4a7c15}), 0)
	}
	if got, rate := float64(limit()), w.ceiling.rate(); got < rate/40 || got > rate/20 {
		t.Errorf("it takes %.0f bytes a second, of %.0f", got, rate)
	}
	for n := uint64(1); w.fit.fitter.Bytes() <= room/2*3; n++ {
		s := span.Span{ID: 1, Start: epoch, End: epoch + int64(n), Op: span.NewOp("shop", "op", span.KindServer), Resource: span.NewResource(nil)}
		s.Derive()
		w.fit.fitter.AddTrace(span.TraceID{1, byte(n), byte(n >> 8), byte(n >> 16)}, []span.Span{s})
	}
	if got := limit(); got != 1 {
		t.Errorf("once the model alone fills it, it takes %d bytes a second", got)
	}
}
