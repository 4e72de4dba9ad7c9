package segment

import (
	"testing"
	"time"
)

// A storm of reconnects makes both other holders slow for a moment.
func TestBusyHoldersMakeANodeThatIsInTouchRefuseNothing(t *testing.T) {
	simulate(t, 3, Options{InTouch: func() bool { return true }}, func(r *region) {
		writer, others := r.leader()
		tr := r.load(20*time.Millisecond, writer)
		time.Sleep(3 * time.Second)
		others[0].freeze()
		others[1].freeze()
		time.Sleep(1200 * time.Millisecond)
		others[0].thaw()
		others[1].thaw()
		r.expect(tr, 1500*time.Millisecond)
		r.drain()
	})
}
