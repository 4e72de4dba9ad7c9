package edge

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

// retrier is a sender that tries each request again after 2 to 6 s.
type retrier struct {
	perSecond, inFlight int
	giveUp              time.Duration
	connections         int // of HTTP/1, over which it spreads its tries; or 0 for one

	waiting, dropped int
	waits            []time.Duration // of the requests that were taken, after the first minute
}

// retry runs some senders for five minutes, under a limit of 100 requests a second.
func retry(senders map[string]*retrier, order ...string) {
	const size, tick = rateLimit / 100, time.Millisecond
	type request struct {
		from  string
		hash  uint64
		first time.Time
	}
	var q rateLimiter
	random, due, began := rand.New(rand.NewPCG(3, 4)), map[int][]request{}, time.Now()
	for now := range int(5 * time.Minute / tick) {
		time.Sleep(tick)
		for _, from := range order {
			if s := senders[from]; s.waiting < s.inFlight && random.IntN(1000) < s.perSecond {
				s.waiting++
				due[now] = append(due[now], request{from, random.Uint64(), time.Now()})
			}
		}
		for _, r := range due[now] {
			s, ticket := senders[r.from], &intake.Ticket{From: r.from, Content: fixedHash(r.hash)}
			if s.connections > 0 {
				ticket.From += strconv.Itoa(random.IntN(s.connections))
			}
			switch {
			case q.admit(ticket, rateLimit, position.Overload{}):
				q.settle(ticket, 0, size)
				if s.waiting--; time.Since(began) > time.Minute {
					s.waits = append(s.waits, time.Since(r.first))
				}
			case time.Since(r.first) > s.giveUp:
				s.waiting, s.dropped = s.waiting-1, s.dropped+1
			default:
				again := now + 2000 + random.IntN(4000)
				due[again] = append(due[again], r)
			}
		}
		delete(due, now)
	}
	for _, s := range senders {
		slices.Sort(s.waits)
	}
}

type fixedHash uint64

func (h fixedHash) Hash() uint64 { return uint64(h) }

// D14+: requests that were made together, and so have the same traces, are taken together.
func TestRefusedRequestsAreTakenAboutInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &retrier{perSecond: 400, inFlight: 2000, giveUp: time.Hour}
		retry(map[string]*retrier{"10.0.0.1:1": s}, "10.0.0.1:1")
		n := len(s.waits)
		if t.Log(n, s.waits[n/100], s.waits[n-1]); n < 23_500 || s.waits[n-1]-s.waits[n/100] > 15*time.Second {
			t.Errorf("%d requests were taken, after %v to %v", n, s.waits[n/100], s.waits[n-1])
		}
	})
}

func TestWaitingLongerWinsASenderNoLargerShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		patient := &retrier{perSecond: 200, inFlight: 4000, giveUp: time.Hour}
		hasty := &retrier{perSecond: 200, inFlight: 4000, giveUp: 10 * time.Second}
		light := &retrier{perSecond: 10, inFlight: 100, giveUp: -1}
		retry(map[string]*retrier{"10.0.0.1:1": patient, "10.0.0.2:1": hasty, "10.0.0.3:1": light}, "10.0.0.1:1", "10.0.0.2:1", "10.0.0.3:1")
		p, h := len(patient.waits), len(hasty.waits)
		if t.Log(p, h, light.dropped); min(p, h) < max(p, h)*2/3 || light.dropped > 30 {
			t.Errorf("the patient sender got %d requests in and the hasty one %d, and the light one lost %d of 3,000", p, h, light.dropped)
		}
	})
}

// A sender of HTTP/1 may open a connection for each try.
func TestRetriesOnNewConnectionsWinASenderNoLargerShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steady := &retrier{perSecond: 200, inFlight: 2000, giveUp: time.Hour}
		anew := &retrier{perSecond: 200, inFlight: 2000, giveUp: time.Hour, connections: 1 << 30}
		retry(map[string]*retrier{"10.0.0.1:1": steady, "10.0.0.2:1": anew}, "10.0.0.1:1", "10.0.0.2:1")
		s, a := len(steady.waits), len(anew.waits)
		if t.Log(s, a); min(s, a) < max(s, a)*2/3 {
			t.Errorf("the sender with one connection got %d requests in, and the other %d", s, a)
		}
	})
}
