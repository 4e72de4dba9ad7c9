package link_test

import (
	"testing"
	"time"

	"tracefold/internal/link"
)

// Y91: the center has begun on the model, and waits for chunks that will not come.
func TestADeadShippersUploadDoesNotHoldUpItsRegion(t *testing.T) {
	run(t, farWAN(), slow, func(t *testing.T, r *rig) {
		file := fragments(t, 150_000)
		r.seal(file)
		elsewhere := link.SentWindow{Model: file} // as the next shipper delivers it through another node
		for elsewhere.Start.IsZero() {
			time.Sleep(10 * time.Millisecond)
			r.mu.Lock()
			elsewhere.Entry = r.crossing
			r.mu.Unlock()
		}
		_ = r.Kill(r.Shipper())
		if err := r.Deliver(t.Context(), "r1", []link.SentWindow{elsewhere}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(15 * time.Second)
		r.seal(noise(t, 1, 1000))
		if took := r.Drain(2 * time.Minute); took > 10*time.Second {
			t.Errorf("the next window took %s", took)
		}
	})
}
