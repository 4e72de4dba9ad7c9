package link

import (
	"errors"
	"sync/atomic"
	"time"
)

// A center node has the cores for the large models of its own regions, and few more. A region that loses its node reaches the next
// one in its list, and so do all others that were there. If they stayed until their spools were empty, they would overload it and never leave.
// So a region with large models to send goes round the nodes until one does not send it elsewhere.

// The home may be out of the region's reach, or refuse its models. So after homingBurst rounds, there is one in each homingEvery.
const homingBurst, homingEvery = 3, time.Minute

var errNotHome = errors.New("the region has large models to send, and another center node should take them")

// stayFor is how long a region ignores advice after leaving a slow or refusing center node, as that may lead back.
const stayFor = 30 * time.Minute

// stay is that time. A node that is only overloaded is slow and refuses too, and the node that the region goes to may then
// have more regions than it can carry. So a stay ends with the first window for which that node has kept the region waiting.
type stay struct {
	until       atomic.Pointer[time.Time]
	keptWaiting atomic.Bool // the node has said that it is busy, since the last confirmation
}

func (s *stay) begin() {
	s.until.Store(new(time.Now().Add(stayFor)))
	s.keptWaiting.Store(false)
}

// confirmed is called for each delivery that is.
func (s *stay) confirmed() {
	if s.keptWaiting.Swap(false) {
		s.until.Store(nil)
	}
}

func (s *stay) lasts() bool {
	until := s.until.Load()
	return until != nil && time.Now().Before(*until)
}

// seeksHome reports whether the region should begin such a round now.
func (s *session) seeksHome() bool {
	bytes, waiting := s.spool.Usage()
	return s.advised.Load() && waiting > 0 && bytes > s.batchBytes() && s.centers.count() > 1 && !s.stay.lasts() && s.homings.Allow()
}
