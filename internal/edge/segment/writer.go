package segment

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/beat"
	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

const (
	waitForSegment = 3 * time.Second // Append's wait for a segment that can take a frame
	maxAttempts    = 5
	minStall       = 150 * time.Millisecond
	stallFactor    = 3 // times what a commit should take
	suspectFor     = 10 * time.Second
	hardCap        = 4 // times RollBytes: the size of a segment that cannot be rolled
)

// writer appends to one segment at a time, and moves to a spare when that one
// is old, large or worse placed.
type writer struct {
	*env
	hold    func(context.Context, target, feed) // a copy on this node
	name    string
	restock chan struct{}

	mu        sync.Mutex
	open      map[ID]*openSegment // from before its registration until its last stream ends
	active    *openSegment
	spares    []*openSegment
	changed   chan struct{} // closed when a waiter should look again; nil if there is none
	live      []coord.Member
	least     int // holders that a segment must have
	suspects  map[string]time.Time
	stall     time.Duration // how long a group may wait before it tries other holders
	isolation isolation
}

func newWriter(e *env, hold func(context.Context, target, feed)) *writer {
	name := e.epochPrefix() + strings.ToLower(rand.Text()[:12])
	if e.opts.Owner != "" {
		name += "@" + e.opts.Owner
	}
	return &writer{
		env: e, hold: hold, name: name, restock: make(chan struct{}, 1),
		open: map[ID]*openSegment{}, suspects: map[string]time.Time{}, stall: minStall,
		isolation: isolation{began: make(chan struct{})},
	}
}

func (w *writer) append(ctx context.Context, encode func([]byte, bool) []byte) error {
	t, inRun := beat.Of(ctx)
	if !inRun {
		defer context.AfterFunc(ctx, t.Wake)()
	}
	for range maxAttempts {
		g, isolated, err := w.add(ctx, encode, t, inRun)
		if err == nil {
			err = g.await(ctx, t, isolated)
		}
		if !errors.Is(err, errRetry) {
			return err
		}
		retries.Inc()
	}
	return ErrUnavailable
}

// add returns the frame's group, which will wake t, and a channel that is closed if waiting for it is of no use.
func (w *writer) add(ctx context.Context, encode func([]byte, bool) []byte, t *beat.Task, inRun bool) (*group, <-chan struct{}, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// With nothing on its way, a frame goes out to show whether the holders answer again.
	if w.isolation.certain && (!w.writable() || len(w.active.inFlight) > 0) {
		return nil, nil, ErrUnavailable
	}
	for deadline := time.Now().Add(waitForSegment); !w.writable(); {
		if !w.wait(ctx, deadline) {
			if err := ctx.Err(); err != nil {
				return nil, nil, err
			}
			return nil, nil, ErrUnavailable
		}
	}
	s := w.active
	g, err := s.add(encode)
	if err != nil {
		return nil, nil, err
	}
	g.waiters = append(g.waiters, t)
	if run := t.Run(); !inRun || time.Since(s.lastBeat) > 2*max(w.opts.Beat, run.Period()) {
		s.releaseAfter(w.opts.Beat)
	} else if g.lastRun != run {
		g.lastRun = run
		run.Later(func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			s.releaseAfter(w.opts.Beat / 2) // runs come on a beat of their own, unless they take too long
		})
	}
	return g, w.isolation.began, nil
}

// wait lets go of the lock until announce, and reports whether it is worth
// looking again.
func (w *writer) wait(ctx context.Context, deadline time.Time) bool {
	if w.life.Err() != nil || !time.Now().Before(deadline) {
		return false
	}
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	changed := w.changed
	w.mu.Unlock()
	defer w.mu.Lock()
	return sleep(ctx, time.Until(deadline), changed)
}

// wakeAll has every Append that waits for its group look again.
func (w *writer) wakeAll() {
	for _, s := range w.open {
		for _, g := range s.inFlight {
			g.wake()
		}
		if s.forming != nil {
			s.forming.wake()
		}
	}
}

func (w *writer) announce() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

// writable reports whether the active segment, new if need be, can take a frame.
func (w *writer) writable() bool {
	if s := w.active; s != nil && s.end() >= w.opts.RollBytes {
		w.review()
	}
	if w.active == nil {
		if w.active = w.bestSpare(); w.active == nil {
			return false
		}
		w.spares = slices.DeleteFunc(w.spares, func(s *openSegment) bool { return s == w.active })
		signal(w.restock)
	}
	return w.active.end()-w.active.acked < maxUnacked
}

func (w *writer) usable(s *openSegment) bool {
	return s.ready() >= s.quorum && len(s.replicas) >= w.least
}

// bestSpare returns nil if no spare is usable.
func (w *writer) bestSpare() (best *openSegment) {
	for _, s := range w.spares {
		if w.usable(s) && (best == nil || w.score(s) > w.score(best)) {
			best = s
		}
	}
	return best
}

// canFailOver reports whether some spare has a quorum of holders that are not suspected.
func (w *writer) canFailOver() bool {
	next := w.bestSpare()
	return next != nil && w.score(next) >= working
}

// working is the least score of a segment with a quorum of holders that are not suspected.
const working = quorum

// score says how well placed s is, by its holders that there is no reason to move away from.
// Membership only ever guides such a choice: it is wrong too often, during an
// election say, to end a stream that works.
func (w *writer) score(s *openSegment) int {
	sound, staying, leaving := 0, 0, 0
	for _, r := range s.replicas {
		i := slices.IndexFunc(w.live, func(m coord.Member) bool { return m.ID == r.holder.ID })
		if i < 0 {
			continue
		}
		if w.live[i].Draining {
			leaving++
		}
		if r.ready() && !w.suspected(r.holder) {
			if sound++; !w.live[i].Draining {
				staying++
			}
		}
	}
	if sound < s.quorum {
		return staying
	}
	return workingScore(staying, leaving)
}

// workingScore is lowest if draining holders could acknowledge a frame by themselves. Otherwise each holder that stays raises it, and a draining one lowers it by less.
func workingScore(staying, leaving int) int {
	if leaving >= quorum {
		return working
	}
	return working + max(2*staying-leaving, 0)
}

func (w *writer) suspected(m coord.Member) bool { return time.Since(w.suspects[m.ID]) < suspectFor }

func (w *writer) penalty(m coord.Member) int {
	switch {
	case w.suspected(m):
		return 2
	case m.Draining:
		return 1
	}
	return 0
}

// suspect keeps new segments off m for a while, and reports whether that is news.
func (w *writer) suspect(m coord.Member) bool {
	news := !w.suspected(m)
	w.suspects[m.ID] = time.Now()
	signal(w.restock)
	if news {
		w.announce()
	}
	return news
}

// retire ends appends to s. What it has is still sent and acknowledged.
func (w *writer) retire(s *openSegment) {
	if s.retired {
		return
	}
	if w.active == s {
		w.active = nil
	}
	w.spares = slices.DeleteFunc(w.spares, func(spare *openSegment) bool { return spare == s })
	s.retired = true
	s.release()
	s.offerToAll()
	signal(w.restock)
	w.announce()
}

// review retires the active segment if it is time to. The last spare is kept
// for a failure, so while etcd is down the segment grows instead.
func (w *writer) review() {
	s := w.active
	if s == nil {
		return
	}
	spare := w.bestSpare()
	due := s.end() >= w.opts.RollBytes || time.Since(s.first) >= w.opts.RollAfter
	if due && count(w.spares, w.usable) > 1 ||
		spare != nil && w.score(spare) > w.score(s) ||
		s.end() >= hardCap*w.opts.RollBytes || len(s.replicas) < w.least {
		w.retire(s)
	}
}

// noteLatency keeps the stall limit well above what a commit takes, so that
// disks that are all slow are waited for.
func (w *writer) noteLatency(d time.Duration) {
	w.stall = max(minStall, stallFactor*d, w.stall-w.stall/16)
}

// leaveIfStalled moves the waiting frames of s to a spare with other holders.
// It takes two bad holders to stall a segment that has three.
func (w *writer) leaveIfStalled(s *openSegment) {
	if len(s.inFlight) == 0 || time.Since(s.inFlight[0].sent) < max(w.stall, s.slowness()) {
		return
	}
	for _, r := range s.replicas {
		if !r.ended && r.confirmed < s.inFlight[0].end {
			w.suspect(r.holder)
		}
	}
	if w.canFailOver() {
		w.stall = min(2*w.stall, replyTimeout)
		s.giveUp()
	}
}

// supervise runs the writer's timeouts. When ctx ends it fails what still waits.
func (w *writer) supervise(ctx context.Context) {
	for clock.Sleep(ctx, lazyAfter) {
		w.refresh()
		w.mu.Lock()
		for _, s := range w.open {
			for _, r := range s.replicas {
				r.check()
			}
		}
		w.review()
		w.mu.Unlock()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.open {
		s.giveUp()
	}
	w.announce()
}

// refresh reads the membership.
func (w *writer) refresh() {
	live, least := w.cluster.Live(), max(1, min(quorum, w.cluster.Size()))
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(live) != len(w.live) || least != w.least {
		signal(w.restock)
	}
	w.live, w.least = live, least
}

// lengths returns the acknowledged length of every segment that is still open.
func (w *writer) lengths() map[ID]int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	lengths := make(map[ID]int64, len(w.open))
	for id, s := range w.open {
		lengths[id] = s.acked
	}
	return lengths
}
