package link

import (
	"context"
	"errors"
	"strings"
	"time"

	"tracefold/internal/base/clock"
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

// A call of the lane may time out at such a node too. That is no fault of the node's, and to move the region would only overload the next one.

// busyEnough is for how much of a call the node must have been summing models, for the call's timeout to be put down to that.
const busyEnough = callLimit / 6

var errBusy = errors.New("the call timed out while the center node was busy with models")

// countBusy keeps busyFor until ctx ends.
func (s *Server) countBusy(ctx context.Context) {
	for s.Busy != nil && clock.Sleep(ctx, time.Second) {
		if s.Busy() {
			s.busyFor.Add(int64(time.Second))
		}
	}
}

// callLane calls a handler, and tells a timeout at a busy node from other errors.
func (s *Server) callLane(ctx context.Context, h LaneHandler, region string, body []byte) ([]byte, error) {
	before := s.busyFor.Load()
	reply, err := h(ctx, region, body)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && time.Duration(s.busyFor.Load()-before) >= busyEnough {
		return nil, errBusy
	}
	return reply, err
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
