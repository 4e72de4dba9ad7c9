package link_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
)

// One center has refused the model, and another takes it before the shipper hears that it was withdrawn.
// Its spans will come again, which only the withdrawn entry tells the center.
func TestAConfirmationDoesNotRemoveAWithdrawal(t *testing.T) {
	run(t, new(linktest.WAN), link.Config{BitsPerSecond: 10e6}, func(t *testing.T, r *rig) {
		var told atomic.Bool
		n := r.Up(r.Names[0])
		r.after = func(parcels []link.SentWindow) {
			if told.Store(parcels[0].Replaces != ""); told.Load() {
				return
			}
			it, _, err := n.Value.(*spool.Spool).Find(n.Ctx, epoch)
			if err == nil {
				_, err = n.Cluster.Txn(n.Ctx, nil, it.Withdraw(parcels[0].Model, spool.Recount{})...)
			}
			if err != nil {
				t.Error(err)
			}
		}
		r.seal(noise(t, 1, 1000))
		if r.Drain(time.Minute); !told.Load() {
			t.Error("the center never got the withdrawal")
		}
	})
}
