package edge

import (
	"sync"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/intake"
)

var errTooFast = intake.RegionWide(cut.TooFast)

// pace holds a node to its share of the region's Pace.
type pace struct {
	mu     sync.Mutex
	all    int64  // spans and profiles that it has admitted
	cut    uint64 // the last that it admitted any under
	before int64  // all, as it was before that
}

// admit counts n spans or profiles, unless the node has had its share under c. So one request may go past that.
func (p *pace) admit(c *cut.Cut, n int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c == nil {
		return nil
	}
	if c.Seq > p.cut {
		p.cut, p.before = c.Seq, p.all
	}
	if c.Pace.Paused || c.Pace.Share > 0 && p.all-p.before >= c.Pace.Share {
		return errTooFast
	}
	p.all += int64(n)
	return nil
}

func (p *pace) taken() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all
}
