package merge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/node/peer"
	"tracefold/internal/testenv"
)

func TestTwoOwnersThatLosePowerCostNoDetail(t *testing.T) {
	testenv.KnownBug(t, "V18", `flagged: \[\{cart`)
	run(t, func(r *region) {
		share, slot := r.keyed()
		var tries atomic.Int32
		for _, n := range r.workers {
			peer.HandleBytes(n.peer, offerPath, func(ctx context.Context, j job) ([]byte, error) {
				if j.Slot == slot && tries.Add(1) <= 2 {
					time.Sleep(2 * shortestAttempt)
					return nil, errors.New("connection reset by peer")
				}
				return n.serve(ctx, j, nil)
			})
		}
		r.wantFlags(share, false)
	})
}
