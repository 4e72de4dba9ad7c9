package shard

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// D1570: the leader places the largest slots by it.
func TestAShardsFirstSealSaysWhichSlotsAreLarge(t *testing.T) {
	f := newFit(Config{Schedule: position.Schedule{Window: time.Minute}}, &position.State{Next: epoch}, 1, func() {})
	for service, traces := range map[string]int{"busy": 1000, "calm": 10} {
		for i := range traces {
			f.fitter.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, []span.Span{{ID: 1, End: epoch, Op: span.NewOp(service, "op", span.KindServer), Resource: span.NewResource(nil)}})
		}
	}
	var said []int
	f.seal(func(_ [][]*chunk, load []int) { said = load })
	if got, want := model.LargestFirst(said)[:2], model.LargestFirst(f.load)[:2]; !slices.Equal(got, want) {
		t.Errorf("it says that the largest slots are %v, and they are %v", got, want)
	}
}
