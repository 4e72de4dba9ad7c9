package check

import (
	"math"
	"time"

	"tracefold/internal/tools/load/sent"
)

// flushSeconds is how long a sender holds a span that is ready.
const flushSeconds = 5

// tally counts good and failed calls.
type tally [2]int64

func (t tally) total() int64 { return t[0] + t[1] }

func (t tally) plus(o tally) tally { return tally{t[0] + o[0], t[1] + o[1]} }

// lacking is how many of t's calls got lacks.
func (t tally) lacking(got tally) int64 { return max(t[0]-got[0], 0) + max(t[1]-got[1], 0) }

func outcome(failed bool) int {
	if failed {
		return 1
	}
	return 0
}

// caller is a service in a region, which is empty for the one that is checked.
type caller struct{ service, region string }

// callCell is one caller's calls to one service, whose spans end in one window.
type callCell struct {
	most tally
	must tally // the callee was acknowledged, and its sender ran long enough to send the caller
	cut  int64 // those that a seal probably cut
	// The callers of must were due to be sent in these seconds.
	firstDue, lastDue int64
}

// senderAt is a service's sending during one window or second.
type senderAt struct {
	caller
	start int64
}

func (s *serviceCells) call(span *sent.Span) *callCell {
	from := caller{span.Caller.Service, span.Caller.Region}
	c := s.calls[from]
	if c == nil {
		c = &callCell{firstDue: math.MaxInt64}
		s.calls[from] = c
	}
	c.most[outcome(span.Error)]++
	return c
}

// requireCall adds the call to an acknowledged span, whose window is certain.
func (e *expected) requireCall(c *callCell, s *sent.Span, a answer) {
	must, lag, callee := &c.must[outcome(s.Error)], s.Caller.Lag, a.answered.Unix()
	*must++
	c.firstDue, c.lastDue = min(c.firstDue, a.due.Unix()+lag-flushSeconds-1), max(c.lastDue, a.due.Unix()+lag+flushSeconds+1)
	by := a.due.Unix() + max(lag, 0) + flushSeconds + 1
	e.unsettled[by] = append(e.unsettled[by], must)
	// Spans that arrive within half the grace of each other are not cut.
	delayed := a.answered.Sub(a.due) > time.Duration(e.grace)*time.Second/2
	if delayed || max(lag, -lag) > e.grace/2 && e.startOf(callee-e.grace) != e.startOf(callee+lag-e.grace) {
		c.cut++
	}
}

// settle confirms the calls whose callers were due by a second that the sender's schedule has reached.
func (e *expected) settle(second int64) {
	if second > e.settled {
		e.settled = second
		for by := range e.unsettled {
			if by <= second {
				delete(e.unsettled, by)
			}
		}
	}
}

// stopped takes back the calls whose callers were due after their sender's last request.
func (e *expected) stopped(last int64) {
	for by, calls := range e.unsettled {
		for _, must := range calls {
			if by > last {
				*must--
			}
		}
	}
	clear(e.unsettled)
	e.settled = 0
}

// inDoubt reports whether a request that may have held one of a cell's callers went unanswered.
func (e *expected) inDoubt(from caller, c *callCell) bool {
	for second := c.firstDue; second <= c.lastDue && len(e.unanswered) > 0; second++ {
		if e.unanswered[senderAt{from, second}] {
			return true
		}
	}
	return false
}
