package edge

import (
	"sync"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

const (
	// staleAfter is the age at which a request is no longer stored. Its sender has long since sent it
	// elsewhere, and this copy must come well within the duplicate horizon of that one.
	staleAfter = 5 * time.Minute
	// flushFor is how long after a pause a node refuses requests, as they may have waited in its sockets.
	flushFor = 5 * time.Second
)

var errStale = intake.NodeOnly("this node was paused, and the request may be too old")

// pauses notices when a process has been stopped, or its machine has slept, for longer than staleAfter.
type pauses struct {
	view *position.View

	mu sync.Mutex
	// Of the last call. Only the region's time shows a sleep, as a wall clock may just have been set.
	last   time.Time
	region int64 // 0 if no log position had been heard
	ended  time.Time
}

// lastEnded returns when the last such pause ended. It must be called every few seconds.
func (p *pauses) lastEnded() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, region := time.Now(), int64(0)
	if snap := p.view.Current(); !snap.Heard.IsZero() {
		region = snap.Now()
	}
	if !p.last.IsZero() && now.Sub(p.last) > staleAfter || p.region != 0 && time.Duration(region-p.region) > staleAfter {
		p.ended = now
	}
	p.last, p.region = now, region
	return p.ended
}

// stale reports whether a request that the node began to read at some time may be older than staleAfter.
func (p *pauses) stale(began time.Time) bool {
	return began.Before(p.lastEnded().Add(flushFor)) || time.Since(began) > staleAfter
}
