package link

import (
	"errors"
	"time"
)

// A center node has the cores for the large models of its own regions, and few more. A region that loses its node reaches the next
// one in its list, and so do all others that were there. If they stayed until their spools were empty, they would overload it and never leave.
// So a region with large models to send goes round the nodes until one does not send it elsewhere.

// The home may be out of the region's reach, or refuse its models. So after homingBurst rounds, there is one in each homingEvery.
const homingBurst, homingEvery = 3, time.Minute

var errNotHome = errors.New("the region has large models to send, and another center node should take them")

// seeksHome reports whether the region should begin such a round now.
func (s *session) seeksHome() bool {
	bytes, waiting := s.spool.Usage()
	return s.advised.Load() && waiting > 0 && bytes > s.batchBytes() && s.centers.count() > 1 && !time.Now().Before(s.stayUntil) && s.homings.Allow()
}
