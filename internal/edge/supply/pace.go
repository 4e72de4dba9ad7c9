package supply

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/background"
)

// Searches may have freeShare of one core whatever else the node is doing, and may save that up to freeBurst.
// That is enough to find an id at once even while a window is being merged.
const freeShare, freeBurst = 0.05, 400 * time.Millisecond

// pacer keeps searches out of the way. Their work always runs on threads that the kernel serves after acknowledgements.
// Beyond its free share, each piece of it also waits until no work on a model needs the core.
type pacer struct {
	places background.Queue // searches take turns at these, piece by piece
	free   *rate.Limiter    // in microseconds
}

func newPacer() pacer {
	return pacer{background.NewQueue(background.Cores() / 4), rate.NewLimiter(freeShare*1e6, int(freeBurst.Microseconds()))}
}

// run is a ring.Pace.
func (p pacer) run(ctx context.Context, work func()) error {
	leave, err := enter(ctx, p.places)
	if err != nil {
		return err
	}
	defer leave()
	// It waits for a turn only until the free share has made up for its debt.
	if debt := -p.free.Tokens(); debt > 0 {
		waiting, cancel := context.WithTimeout(ctx, time.Duration(debt/freeShare)*time.Microsecond)
		defer cancel()
		if background.With(waiting, background.Searching, work) == nil {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	var took time.Duration
	background.Do(func() {
		before, _ := background.Worked()
		work()
		after, _ := background.Worked()
		took = after - before
	})
	p.free.ReserveN(time.Now(), int(min(took, freeBurst).Microseconds()))
	return nil
}
