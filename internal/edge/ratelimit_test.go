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

const rateLimit = 1_000_000

// crowd is some senders that together offer a multiple of the limit, and never try again.
type crowd struct {
	offered     float64
	connections int // 0 for a new one for each request
	service     uint64
	profiles    bool
	usually     int     // its requests before the limit
	slim        bool    // the region keeps only the totals of its profiles
	least, most float64 // that they must get, as a multiple of the limit
}

func TestAQuotaIsDividedFairly(t *testing.T) {
	for name, crowds := range map[string][]crowd{
		"one sender":                 {{offered: 4, connections: 1, least: 0.98, most: 1.02}},
		"a flooding sender":          {{offered: 4, connections: 1, least: 0.45, most: 0.55}, {offered: 0.5, connections: 10, least: 0.48, most: 1}},
		"one that always reconnects": {{offered: 4, least: 0.45, most: 0.55}, {offered: 0.5, connections: 10, least: 0.48, most: 1}},
		"a service of many instances": {
			{offered: 4, connections: 1000, service: 1, least: 0.7, most: 0.9},
			{offered: 0.1, connections: 1, service: 2, least: 0.09, most: 1}, {offered: 0.1, connections: 10, service: 3, least: 0.09, most: 1},
		},
		"one instance of a service":      {{offered: 4, connections: 1, service: 1, least: 0.7, most: 0.85}, {offered: 0.2, connections: 10, service: 1, least: 0.18, most: 1}},
		"a flood of profiles":            {{offered: 10, connections: 1000, profiles: true, least: 0.5, most: 0.6}, {offered: 0.45, connections: 1, least: 0.43, most: 1}},
		"a flood of both, when slim":     {{offered: 2, connections: 100, profiles: true, slim: true, least: 0.12, most: 0.14}, {offered: 4, connections: 8, least: 0.86, most: 0.89}},
		"many usual profiles, when slim": {{usually: 4, offered: 2, connections: 100, profiles: true, slim: true, least: 0.29, most: 0.32}, {usually: 6, offered: 4, connections: 8, least: 0.68, most: 0.71}},
		"a flood of spans":               {{offered: 0.4, connections: 100, profiles: true, least: 0.38, most: 1}, {offered: 10, connections: 8, least: 0.57, most: 0.63}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for i, got := range divide(crowds) {
					if c := crowds[i]; got < c.least || got > c.most {
						t.Errorf("%+v got %.3f", c, got)
					}
				}
			})
		})
	}
}

// divide returns what each crowd gets, as a multiple of the limit.
func divide(crowds []crowd) []float64 {
	const size, seconds = 10_000, 200
	var q rateLimiter
	got, random := make([]float64, len(crowds)), rand.New(rand.NewPCG(1, 2))
	for _, c := range crowds {
		q.settle(&intake.Ticket{Profiles: c.profiles}, 0, c.usually*size)
	}
	for ms := range seconds * 1000 {
		time.Sleep(time.Millisecond)
		for i, c := range crowds {
			if random.Float64() >= c.offered*rateLimit/size/1000 {
				continue
			}
			port := ms
			if c.connections > 0 {
				port = random.IntN(c.connections)
			}
			if ticket := (&intake.Ticket{From: fmt.Sprintf("10.0.0.%d:%d", i, port), Profiles: c.profiles}); q.admit(ticket, rateLimit, position.Overload{Slim: crowds[0].slim}) {
				q.settle(ticket, c.service, size)
				got[i] += float64(size) / rateLimit / seconds
			}
		}
	}
	return got
}

func TestAWaveOfRequestsPaysBeforeItIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q rateLimiter
		first := new(intake.Ticket)
		q.admit(first, rateLimit, position.Overload{})
		q.settle(first, 0, rateLimit/100)
		admitted := 0
		for time.Sleep(time.Second); admitted < 10_000 && q.admit(new(intake.Ticket), rateLimit, position.Overload{}); {
			admitted++
		}
		if admitted == 0 || admitted > 100 {
			t.Errorf("%d requests came in at once, of 100 a second", admitted)
		}
	})
}

func TestADebtEndsWithItsLimit(t *testing.T) {
	var q rateLimiter
	ticket := new(intake.Ticket)
	q.admit(ticket, rateLimit, position.Overload{})
	if q.settle(ticket, 0, 100*rateLimit); q.admit(ticket, rateLimit, position.Overload{}) || !q.admit(ticket, 0, position.Overload{}) || !q.admit(ticket, rateLimit, position.Overload{}) {
		t.Error("a debt must hold under a limit, and end with it")
	}
}

func TestALoadBelowAChangingLimitIsNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q rateLimiter
		for ms := range 20_000 {
			time.Sleep(time.Millisecond)
			ticket, limit := &intake.Ticket{From: "10.0.0.1:1"}, int64(rateLimit*(1+ms/1000%3*2))
			if !q.admit(ticket, limit, position.Overload{}) {
				t.Fatalf("refused after %d ms", ms)
			}
			q.settle(ticket, 0, rateLimit*0.8/1000)
		}
	})
}

func TestALightSenderThatConnectsBesideHeavyOnesIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10_000
		var q rateLimiter
		offer := func(port int, size int) bool {
			ticket := &intake.Ticket{From: fmt.Sprint("10.0.0.1:", port)}
			ok := q.admit(ticket, rateLimit, position.Overload{})
			if ok {
				q.settle(ticket, 0, size)
			}
			return ok
		}
		refused := 0
		for ms := range 90_000 {
			time.Sleep(time.Millisecond)
			offer(ms%4, size*(1+ms%4))
			if ms >= 30_000 && ms%500 == 0 && !offer(100+ms/20_000, size/10) { // it connects anew now and then
				refused++
			}
		}
		if refused > 0 {
			t.Errorf("%d of its 120 requests were refused", refused)
		}
	})
}
