package edge

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
)

const (
	// commitWithin is how long a sealed window may wait for its commit, before the region counts as stalled.
	commitWithin = time.Minute
	// repeatStall is how often a stall is logged.
	repeatStall = time.Minute
)

// stall is whether the region makes progress, as this node sees it.
type stall struct {
	why atomic.Pointer[string] // nil while it does

	// For the goroutine of watchProgress.
	window         int64     // the next to commit
	sealed, logged time.Time // when it was first seen sealed
	clock          clock.Watch
}

func (s *stall) reason() string {
	if why := s.why.Load(); why != nil {
		return *why
	}
	return ""
}

// regionTime is zero unless the node has lately heard a cut.
func (e *Edge) regionTime() time.Time {
	if !e.inTouch() {
		return time.Time{}
	}
	return time.Unix(0, e.view.Current().Now()).UTC()
}

// late reports whether work waits that this node may have a part in: a log position, its shards' reading, or a commit.
func (e *Edge) late() bool {
	const usual = 3 * position.Every
	snap := e.view.Current()
	return time.Since(snap.Heard) > usual || e.shards.Behind() || snap.State != nil && e.schedule.Seals(snap.Last().Time-int64(usual), snap.State.Next)
}

// watchProgress updates e.stall, and logs it. It is called every second.
func (e *Edge) watchProgress() {
	s, snap := &e.stall, e.view.Current()
	if e.inTouch() {
		s.clock.Compare("This node's clock", "its region's time", time.Duration(e.env.Now().UnixNano()-snap.Now()))
	}
	if st := snap.State; st == nil || st.Next != s.window || !e.schedule.Seals(snap.Last().Time, st.Next) {
		if s.sealed = time.Now(); st != nil {
			s.window = st.Next
		}
	}
	var why string
	switch last := snap.Last(); {
	case time.Since(e.started) <= leader.Silence: // until then, old cuts and old evidence may only mean that the region was off
		return
	case !e.inTouch():
		why = "no cut is being made: most voters may be down or cut off, or this node may be"
	case last != nil && time.Duration(last.Time-last.Proven) > leader.Silence:
		why = "no node can store data on two disks in the time that senders wait"
	case time.Since(s.sealed) > commitWithin:
		why = fmt.Sprintf("the window of %s is sealed but not committed; the leader's log says why", time.Unix(0, s.window).UTC().Format(time.RFC3339))
	default:
		if s.why.Swap(nil) != nil {
			slog.Info("The region makes progress again")
		}
		return
	}
	if why != s.reason() || time.Since(s.logged) > repeatStall {
		slog.Error("The region makes no progress", "why", why)
		s.logged = time.Now()
	}
	s.why.Store(&why)
}
