package edge

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node"
	"tracefold/internal/node/coord"
)

// A spared node sends its senders to the others. But some can reach no other node, and some never try again. So it fails
// its readiness check and has them dial again, which loses nothing, and relays to the others what it has no time for.
const (
	// intakePart is the part of the CPU time that it gets, up to which it takes requests itself. Its acknowledgements are then still quick.
	intakePart = 0.5
	// intakeBurst is for how long it may save that time up, or owe it.
	intakeBurst = 500 * time.Millisecond
	// It passes its readiness check for so long after any node has stopped, since a rolling restart waits for each to be ready.
	// It also does for a while after the region has pushed back, which needs whatever it can take.
	readyAfterStop, readyAfterPushback = 5 * time.Minute, time.Minute
)

var errSpared = errors.New("this node is slow, so send to another")

// sparedNode is what a node does while the leader spares it.
type sparedNode struct {
	processor node.Processor
	active    atomic.Bool
	unready   atomic.Pointer[time.Time] // since when it fails its readiness check for that, if it does

	measuring sync.Mutex
	targets   relayTargets

	mu     sync.Mutex
	cores  float64       // that it got when it last measured
	paused bool          // while it measures, which takes all of its time
	credit float64       // CPU-seconds
	at     time.Time     // when credit was right
	used   time.Duration // by then

	// For the goroutine of watchSparing.
	sessions   map[string]string // by name; nil at first
	readyUntil time.Time
}

// speed measures it for the leader.
func (s *sparedNode) speed() float64 {
	if s.processor == nil {
		return 0
	}
	s.measuring.Lock()
	defer s.measuring.Unlock()
	s.mu.Lock()
	s.account(time.Now())
	s.paused = true
	s.mu.Unlock()
	speed := s.processor.Speed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores, s.paused, s.at, s.used = speed.Cores, false, time.Now(), s.processor.Used()
	return speed.Rate()
}

// account brings the credit up to date. The caller holds s.mu.
func (s *sparedNode) account(now time.Time) {
	if s.paused {
		return
	}
	used, rate := s.processor.Used(), intakePart*s.cores
	most := rate * intakeBurst.Seconds()
	s.credit = min(max(s.credit+rate*now.Sub(s.at).Seconds()-(used-s.used).Seconds(), -most), most)
	s.at, s.used = now, used
}

// lacksTime reports whether a request should go to another node.
func (s *sparedNode) lacksTime() bool {
	if !s.active.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.account(time.Now())
	return s.credit < 0
}

// ready says why balancers should avoid this node, or returns nil.
func (s *sparedNode) ready() error {
	if s.unready.Load() != nil {
		return errSpared
	}
	return nil
}

// dismisses reports whether the sender of a connection that was made at some time should make another. That waits until
// a balancer has noticed that the node is not ready. A connection that comes later would only come again.
func (s *sparedNode) dismisses(made time.Time, notice time.Duration) bool {
	since := s.unready.Load()
	return since != nil && time.Since(*since) >= notice && made.Before(since.Add(notice))
}

// follow takes the group as it is now.
func (s *sparedNode) follow(self coord.Member, members []coord.Member, pushback bool, now time.Time) {
	spared := self.Spared != "" && s.processor != nil
	stopped := s.sessions == nil && spared // this node itself
	sessions := map[string]string{}
	for _, m := range members {
		sessions[m.Name] = m.Session
		stopped = stopped || s.sessions[m.Name] != "" && s.sessions[m.Name] != m.Session
	}
	if s.sessions = sessions; stopped {
		s.readyUntil = now.Add(readyAfterStop)
	} else if pushback && s.active.Load() {
		s.readyUntil = clock.Later(s.readyUntil, now.Add(readyAfterPushback))
	}
	if !spared || now.Before(s.readyUntil) {
		s.unready.Store(nil)
	} else {
		s.unready.CompareAndSwap(nil, &now)
	}
	switch was := s.active.Swap(spared); {
	case spared && !was:
		slog.Warn("This node is slow, so it gives up its partitions and roles, and sends senders to the others", "why", self.Spared)
	case was && !spared:
		slog.Info("This node is no longer spared")
	}
}

// watchSparing follows this node's mark, until ctx ends.
func (e *Edge) watchSparing(ctx context.Context) {
	for cluster, tick := e.env.Cluster, time.Tick(time.Second); ; {
		changed, last := cluster.Changed(), e.view.Current().Last()
		e.spared.follow(cluster.Self(), cluster.Known(), last != nil && last.Refusal() != "", time.Now())
		select {
		case <-changed:
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// dismisses is sparedNode.dismisses. A balancer takes as long to notice as when the node stops.
func (e *Edge) dismisses(made time.Time) bool {
	return e.spared.dismisses(made, max(cmp.Or(e.env.Config.StopDelay, defaultStopDelay), 0))
}
