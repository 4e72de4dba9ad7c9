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

const (
	// Over HTTP, a request's body crosses the network even if it is refused, which can cost as much as to take it.
	// wastePerCore is how many such bytes a second take about a hundredth of a core.
	wastePerCore = 1 << 20
	// unknownBytes stands in for the size of a body that is sent in chunks.
	unknownBytes = 64 << 10
	// Once more have been coming for leastFlood, their senders are asked to wait for longPause. An SDK gives up on that, but so
	// it would on most of so long a push-back. A Collector keeps its data for five minutes.
	longPause = 20 * time.Second
)

// waste tells when the bodies of refused requests are taking the cores from the work that would end the refusals.
type waste struct {
	mu          sync.Mutex
	allowed     *rate.Limiter
	began, seen time.Time // the flood
}

func newWaste(perSecond int) *waste {
	return &waste{allowed: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// tooMuch counts one more such body, whose size is negative if it is not known. It reports whether its sender should wait for longPause.
func (w *waste) tooMuch(now time.Time, size int64) bool {
	if size < 0 {
		size = unknownBytes
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.allowed.AllowN(now, int(min(size, int64(w.allowed.Burst())))) {
		return false
	}
	pause := retryAfter
	if w.seen.Sub(w.began) >= leastFlood {
		pause = longPause
	}
	if now.Sub(w.seen) > pause+mostHold { // a shorter lull may be of senders that were told to wait
		w.began = now
	}
	w.seen = now
	return now.Sub(w.began) >= leastFlood
}

// putOff is a refusal whose sender is asked to wait for longPause.
type putOff struct{ error }

func (p putOff) Unwrap() error { return p.error }
