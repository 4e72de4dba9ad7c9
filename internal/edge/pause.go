package edge

import (
	"errors"
	"sync"
	"time"
)

const (
	// staleAfter is the age at which a request is no longer stored. Its sender has long since sent it
	// elsewhere, and this copy must come well within the duplicate horizon of that one.
	staleAfter = 5 * time.Minute
	// flushFor is how long after a pause a node refuses requests, as they may have waited in its sockets.
	flushFor = 5 * time.Second
)

var errStale = errors.New("this node was paused, and the request may be too old")

// pauses notices when a process has been stopped, or its machine has slept, for longer than staleAfter.
type pauses struct {
	wall func() time.Time // which alone counts a sleep

	mu             sync.Mutex
	last, lastWall time.Time // of the last call
	ended          time.Time
}

// lastEnded returns when the last such pause ended. It must be called every few seconds.
func (p *pauses) lastEnded() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, wall := time.Now(), p.wall().Round(0)
	if !p.last.IsZero() && max(now.Sub(p.last), wall.Sub(p.lastWall)) > staleAfter {
		p.ended = now
	}
	p.last, p.lastWall = now, wall
	return p.ended
}

// stale reports whether a request that the node began to read at some time may be older than staleAfter.
func (p *pauses) stale(began time.Time) bool {
	return began.Before(p.lastEnded().Add(flushFor)) || time.Since(began) > staleAfter
}
