package link

import "errors"

// A region that leaves a busy center node sends its backlog again, and the next node decodes the same model beside the first.
// That node is then too busy for its own regions, which move on too. So a region stays where it belongs for as long as it can. See journal/bugs/D142.

// mostStays is how many refusals in a row a region takes for signs of a busy node. Each may take callLimit.
const mostStays = 4

var errBusy = errors.New("the center is busy, and still applying an earlier delivery")

// staying decides, between sessions, whether a region keeps to a center node.
type staying struct {
	addr          string // of the last session
	left          bool   // the region had a reason to leave it, to which advice might lead back
	gaveUp        bool   // on a call that the node may have finished since
	stays, passed int    // in a row
}

// after takes why a session ended, and reports whether that is a refusal after which the same node is worth another try.
func (st *staying) after(addr string, err error) (stay bool) {
	// A node that has finished a delivery drops its upload. The next heartbeat then confirms the window.
	finished := st.gaveUp && errors.Is(err, refusal(errMissing.Error()))
	busy := errors.Is(err, refusal(errBusy.Error())) && st.stays < mostStays
	if st.stays++; !busy {
		st.stays = 0
	}
	refused := errors.As(err, new(refusal)) && !busy
	st.addr, st.passed, st.gaveUp = addr, 0, !refused
	st.left = refused && !finished || errors.As(err, new(Unreadable))
	return busy || finished
}

// passes reports whether the region should try the next node at once, before it sends this one anything.
func (st *staying) passes(s *session) bool {
	st.passed++
	return s.away && !st.left && s.addr != st.addr && st.passed < len(s.cfg.Centers) && s.betweenWindows(true) != nil
}
