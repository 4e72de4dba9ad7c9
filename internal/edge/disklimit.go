package edge

import (
	"sync"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

var errTooFast = intake.RegionWide(position.TooFast)

// diskLimit holds a node to its share of the region's Pace.
type diskLimit struct {
	mu       sync.Mutex
	all      int64  // spans and profiles that it has admitted
	position uint64 // the last that it admitted any under
	before   int64  // all, as it was before that
}

// admit counts n spans or profiles, unless the node has had its share under c. So one request may go past that.
func (p *diskLimit) admit(c *position.Position, n int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c == nil {
		return nil
	}
	if c.Seq > p.position {
		p.position, p.before = c.Seq, p.all
	}
	if c.DiskLimit.Paused || c.DiskLimit.Share > 0 && p.all-p.before >= c.DiskLimit.Share {
		return errTooFast
	}
	p.all += int64(n)
	return nil
}

func (p *diskLimit) taken() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all
}
