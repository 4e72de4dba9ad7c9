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
	answers  chan *session
	done     chan struct{}
	complain rate.Sometimes
}

// reach tries the centers in turn, without waiting for earlier tries to fail,
// and returns a session with the first that answers, or nil if ctx ends. It
// prefers the center it starts with, which may hold part of an upload. If that is the one
// which is taken to be busy, it tries no other until that one counts as silent.
func (t *term) reach(ctx context.Context, start int, busy string) *session {
	f := &search{t, make(chan *session), make(chan struct{}), rate.Sometimes{Interval: time.Minute}}
	defer close(f.done)
	centers := t.cfg.Centers
	preferred := centers[start%len(centers)]
	interval := t.probeEvery()

	first := interval
	if preferred == busy {
		first = max(interval, minPatience)
	}
	s := f.try(ctx, preferred, first, "")
	for i := start + 1; s == nil && ctx.Err() == nil; i++ {
		s = f.try(ctx, centers[i%len(centers)], interval, "")
	}
	if s == nil || s.addr == preferred || !t.queue.begun() {
		return s
	}
	if better := f.try(ctx, preferred, preferWait, preferred); better != nil {
		s.end(nil)
		return better
	}
	return s
}

// probeEvery lets handshakes take a tenth of the link.
func (s *Shipper) probeEvery() time.Duration {
	return max(probeInterval, time.Duration(10*handshakeBytes*8*int64(time.Second)/s.cfg.BitsPerSecond))
}

// try starts a probe of addr, then waits for the answer to any probe so far, or
// only for one from the center called only.
func (f *search) try(ctx context.Context, addr string, wait time.Duration, only string) *session {
	go f.probe(ctx, addr)
	for timeout := time.After(wait); ; {
		select {
		case s := <-f.answers:
			if only == "" || s.addr == only {
				return s
			}
			s.end(nil)
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (f *search) probe(ctx context.Context, addr string) {
	s := f.newSession(ctx, addr)
	giveUp := time.AfterFunc(time.Duration(f.patience.Load()), func() { s.end(errSilent) })
	var err error
	if s.tip, _, err = s.heartbeat(); giveUp.Stop() && err == nil {
		select {
		case f.answers <- s:
			return
		case <-f.done:
		}
	} else if ctx.Err() == nil {
		f.complain.Do(func() { slog.Warn("cannot reach a center", "center", addr, "err", err) })
	}
	s.end(err)
}
