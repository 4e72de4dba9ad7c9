package link

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

const (
	probeInterval = 500 * time.Millisecond
	// preferWait is how much longer the preferred center may take than another.
	preferWait = 1500 * time.Millisecond
)

// search looks for a center that answers.
type search struct {
	*term
	ctx      context.Context
	answers  chan *session
	done     chan struct{}
	complain rate.Sometimes
}

// reach tries the preferred target and then the addresses in turn, without waiting for earlier tries to fail,
// and returns a session with the first node that answers, or nil if ctx ends. The preferred one may hold part
// of an upload. If it is the one which is taken to be busy, reach tries no other until it counts as silent.
func (t *term) reach(ctx context.Context, preferred, busy target) *session {
	f := &search{t, ctx, make(chan *session), make(chan struct{}), rate.Sometimes{Interval: time.Minute}}
	defer close(f.done)
	interval := t.probeEvery()

	first := interval
	if preferred == busy {
		first = max(interval, minPatience)
	}
	s := f.try(f.newSession(ctx, preferred), first, false)
	for i := t.centers.index(preferred) + 1; s == nil && ctx.Err() == nil; i++ {
		next := f.newSession(ctx, t.centers.anyAt(i))
		next.probing.Store(true)
		s = f.try(next, interval, false)
	}
	if s == nil || preferred.covers(s.target()) || !t.queue.begun() {
		return s
	}
	if better := f.try(f.newSession(ctx, preferred), preferWait, true); better != nil {
		s.end(nil)
		return better
	}
	return s
}

// probeEvery lets handshakes take a tenth of the link.
func (s *Shipper) probeEvery() time.Duration {
	return max(probeInterval, time.Duration(10*handshakeBytes*8*int64(time.Second)/s.cfg.BitsPerSecond))
}

// try starts a probe with a new session. It then waits for the answer to any probe so far, or only for one from that session's target.
func (f *search) try(with *session, wait time.Duration, only bool) *session {
	to := with.target()
	go f.probe(with)
	for timeout := time.After(wait); ; {
		select {
		case s := <-f.answers:
			if !only || to.covers(s.target()) {
				return s
			}
			s.end(nil)
		case <-timeout:
			return nil
		case <-f.ctx.Done():
			return nil
		}
	}
}

func (f *search) probe(s *session) {
	giveUp := time.AfterFunc(time.Duration(f.patience.Load()), func() { s.end(errSilent) })
	var err error
	if s.tip, _, err = s.heartbeat(); giveUp.Stop() && err == nil {
		s.probing.Store(false)
		select {
		case f.answers <- s:
			return
		case <-f.done:
		}
	} else if f.ctx.Err() == nil {
		f.complain.Do(func() { slog.Warn("cannot reach a center", "center", s.target().String(), "err", err) })
	}
	s.end(err)
}
