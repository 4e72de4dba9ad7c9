package link

import (
	"errors"
	"strings"
	"time"
)

// A center node that is summing many models is slow, but it is not stuck. If its regions moved on, each would send its
// backlog again, and two nodes would sum it. So a region that has waited long asks, and stays with a node that is busy.

const (
	routeBusy = "busy"
	// A shipper asks once no window has moved for askBusyAfter. A node says yes for up to busyLimit of one delivery, whichever edge asks.
	askBusyAfter, busyLimit = callLimit / 3, 6 * time.Minute
)

// busy answers routeBusy with a byte if one of the region's deliveries runs, and the node is summing models.
func (s *Server) busy(region string) []byte {
	if began, ok := s.running.Load(region); ok && time.Since(began.(time.Time)) < busyLimit && s.Busy != nil && s.Busy() {
		return []byte{1}
	}
	return nil
}

// askIfBusy counts the work of a busy center node as progress.
func (s *session) askIfBusy() {
	if time.Since(*s.lastMoved.Load()) < askBusyAfter {
		return
	}
	reply, _ := s.exchange(frame{kind: kindCall, name: routeBusy}, 0, s.chunkLimit()) // an error is a no
	if s.ctx.Err() != nil {
		return
	}
	if s.isBusy.Store(len(reply) > 0); len(reply) > 0 {
		s.stay.keptWaiting.Store(true)
		s.moved()
	}
}

// staysAfter reports whether the region should try the same center node again after a refusal. An upload goes
// missing when an earlier try of its delivery ends well, and the next session then learns of that.
func (s *session) staysAfter(err error) bool {
	why, _ := errors.AsType[refusal](err)
	return s.isBusy.Load() || strings.Contains(string(why), errMissing.Error()) && !s.wasMissing.Swap(true)
}
