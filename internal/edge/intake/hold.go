package intake

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/background"
)

const (
	// A refusal that every node would give is held for leastHold, and in a flood for up to mostHold. A Collector waits 5 s for an answer.
	leastHold, mostHold = time.Second, 4 * time.Second
	// refusalsPerCore is how many a second are no flood. They take about a hundredth of the core.
	refusalsPerCore = 200
	// Nor are any number for less than leastFlood. SDKs give up after 10 s, and need their retries to outlast a shorter push-back.
	leastFlood = 10*time.Second - leastHold
)

var refusals = newHolds(refusalsPerCore * background.Cores())

// holds spreads out the answers to refused requests. Senders have only so many in flight, so each try that
// is held for longer is fewer tries a second, and those would take the cores from the work that ends the refusals.
type holds struct {
	mu      sync.Mutex
	allowed *rate.Limiter
	calm    time.Time // when a refusal was last within that
}

func newHolds(perSecond int) *holds {
	return &holds{allowed: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// next returns how long to hold one more refusal.
func (h *holds) next(now time.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	hold := mostHold
	if h.allowed.TokensAt(now) > -float64(h.allowed.Limit())*(mostHold-leastHold).Seconds() {
		hold = min(leastHold+h.allowed.ReserveN(now, 1).DelayFrom(now), mostHold)
	}
	if hold == leastHold {
		h.calm = now
	}
	if now.Sub(h.calm) < leastFlood {
		return leastHold
	}
	return hold
}
