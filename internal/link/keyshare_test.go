package link_test

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/link"
)

// D1612: the joins of every region wait for each one's answers.
func TestAnswersForKeysPassAModelOnlyWithinTheirShare(t *testing.T) {
	var lane atomic.Pointer[link.Lane]
	cfg := link.Config{BitsPerSecond: 2e6, Lane: func(_ context.Context, l *link.Lane) { lane.Store(l) }}
	run(t, farWAN(), cfg, func(t *testing.T, r *rig) {
		random := rand.NewChaCha8([32]byte{1})
		reply := func(bytes int) time.Duration {
			body, began := make([]byte, bytes), time.Now()
			_, _ = random.Read(body)
			if _, err := lane.Load().Call("keys/reply", body); err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}
		r.seal(noise(t, 0, 8_000_000))
		time.Sleep(3 * time.Second)
		if took := reply(500_000); took > 6*time.Second {
			t.Errorf("beside a model, two seconds of the link took %v", took)
		}
		if took := reply(2_000_000); took < 20*time.Second {
			t.Errorf("eight seconds more passed the model, in %v", took)
		}
		r.Drain(time.Minute)
	})
}
