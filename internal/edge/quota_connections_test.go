package edge

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

// Edges end each connection after some minutes, and all the senders behind a proxy have one address.
func TestANewConnectionGetsAsMuchAsTheOthersOfItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q rateLimiter
		var got [4]int
		random := rand.New(rand.NewPCG(1, 2))
		for ms := range 120_000 {
			time.Sleep(time.Millisecond)
			port := random.IntN(3 + ms/60_000)
			if ticket := (&intake.Ticket{From: fmt.Sprint("10.0.0.1:", port)}); q.admit(ticket, rateLimit, position.Overload{}) {
				q.settle(ticket, 0, 10_000)
				got[port] += ms / 60_000
			}
		}
		if got[3] < got[0]*8/10 {
			t.Errorf("in its first minute, the requests of each connection were %v", got)
		}
	})
}
