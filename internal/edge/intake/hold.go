package intake

import (
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/background"
)

const (
	// A refusal that every node would give is held for leastHold, and in a flood for up to mostHold. A Collector waits 5 s for an answer.
	leastHold, mostHold = time.Second, 4 * time.Second
	// refusalsPerCore is how many a second are no flood. They take about a hundredth of the core.
	refusalsPerCore = 200
)

var refusals = newHolds(refusalsPerCore * background.Cores())

// holds spreads out the answers to refused requests. Senders have only so many in flight, so each try that
// is held for longer is fewer tries a second, and those would take the cores from the work that ends the refusals.
type holds struct{ *rate.Limiter }

func newHolds(perSecond int) holds { return holds{rate.NewLimiter(rate.Limit(perSecond), perSecond)} }

// next returns how long to hold one more refusal.
func (h holds) next(now time.Time) time.Duration {
	if h.TokensAt(now) <= -float64(h.Limit())*(mostHold-leastHold).Seconds() {
		return mostHold
	}
	return min(leastHold+h.ReserveN(now, 1).DelayFrom(now), mostHold)
}
