package segment

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/node/coord"
)

const (
	spareCount = 2
	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
	startWait  = 500 * time.Millisecond // for a new spare's holders, before the next is tried
)

// stock keeps the spares at their number and as well placed as they can be.
// While that fails it tries less and less often, since each try costs etcd two
// or three writes.
func (w *writer) stock(ctx context.Context) {
	var seq uint64
	var tried time.Time
	for backoff := time.Duration(0); ctx.Err() == nil; {
		w.refresh()
		holders, urgent := w.plan()
		wait := backoff
		if urgent {
			wait /= 4
		}
		if wait -= time.Since(tried); holders == nil || wait > 0 {
			if holders == nil {
				wait = maxBackoff
			}
			sleep(ctx, wait, w.restock)
			continue
		}
		seq++
		if w.addSpare(ctx, seq, holders) {
			backoff = 0
		} else {
			backoff = min(max(minBackoff, 4*backoff), maxBackoff)
		}
		tried = time.Now()
	}
}

func draining(m coord.Member) bool { return m.Draining }

// plan returns the holders of the next spare, or nil if none is called for or
// possible. It is urgent if there is no spare to fail over to.
func (w *writer) plan() (holders []coord.Member, urgent bool) {
	self := w.cluster.Self().ID
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.live {
		if m.ID == self && w.penalty(m) == 0 {
			holders = append(holders, m)
		}
	}
	holders = place(holders, w.live, copies, w.penalty)
	if len(holders) == copies && !holders[0].Draining && count(holders, draining) == quorum {
		holders = holders[:quorum] // so the one that stays has every acknowledged frame, and can prove it
	}
	if len(holders) == copies && count(holders[:quorum], draining) == 0 && holders[quorum].Draining {
		holders = holders[:quorum] // so both that stay have every acknowledged frame, whenever the third is stopped
	}
	leaving := count(holders, draining)
	best := workingScore(len(holders)-leaving, leaving)
	good := count(w.spares, func(s *openSegment) bool { return w.usable(s) && w.score(s) >= best })
	if good >= spareCount || len(w.live) < w.least {
		return nil, false
	}
	return holders, !w.canFailOver()
}

// addSpare registers a segment and starts its copies, then retires the worst
// spare if there are too many. It reports whether every holder started.
func (w *writer) addSpare(ctx context.Context, seq uint64, holders []coord.Member) bool {
	r := record{Writer: w.name, Seq: seq, Node: w.cluster.Self().ID, Dropped: w.opts.Dropped}
	for _, m := range holders {
		r.Holders = append(r.Holders, m.ID)
	}
	s := &openSegment{w: w, id: r.id(), quorum: r.quorum()}
	w.mu.Lock()
	w.open[s.id] = s // or the Repairer would take it for an orphan
	w.mu.Unlock()
	attempt, cancel := context.WithTimeout(ctx, replyTimeout/2)
	err := r.put(attempt, w.cluster)
	cancel()

	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil || ctx.Err() != nil {
		delete(w.open, s.id)
		if ctx.Err() == nil {
			slog.Warn("cannot register a segment", "error", err)
		}
		return false
	}
	for _, m := range holders {
		stream, cancel := context.WithCancel(ctx)
		r := &replica{s: s, holder: m, local: m.ID == r.Node, wake: make(chan struct{}, 1), cancel: cancel, asked: time.Now()}
		s.replicas = append(s.replicas, r)
		w.spawn(func(context.Context) { r.run(stream) })
	}
	w.spares = append(w.spares, s)
	w.awaitStart(ctx, s)
	w.review()
	if len(w.spares) > spareCount {
		w.retire(w.worstSpare())
	}
	return s.ready() == len(holders)
}

// awaitStart waits a little for the holders of s, and suspects those that are late.
func (w *writer) awaitStart(ctx context.Context, s *openSegment) {
	deadline := time.Now().Add(startWait)
	for s.ready() < s.alive() {
		if w.misplaced(s) {
			return
		}
		if !w.wait(ctx, deadline) {
			break
		}
	}
	for _, r := range s.replicas {
		if !r.started {
			w.suspect(r.holder)
		}
	}
}

// misplaced reports whether s needs a suspect for its quorum, while a new segment would not.
func (w *writer) misplaced(s *openSegment) bool {
	trusted := func(m coord.Member) bool { return w.penalty(m) == 0 }
	return count(s.replicas, func(r *replica) bool { return trusted(r.holder) }) < s.quorum && count(w.live, trusted) >= s.quorum
}

// worstSpare prefers to lose the newest among equals: on slow disks the others
// are closer to being ready.
func (w *writer) worstSpare() *openSegment {
	newestFirst := slices.Clone(w.spares)
	slices.Reverse(newestFirst)
	rank := func(s *openSegment) int {
		if len(s.replicas) < w.least {
			return -1
		}
		return w.score(s)*(copies+1) + s.ready()
	}
	return slices.MinFunc(newestFirst, func(a, b *openSegment) int { return cmp.Compare(rank(a), rank(b)) })
}
