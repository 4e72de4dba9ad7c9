package segment

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tracefold/internal/base/beat"
)

const (
	hedgeAfter = 20 * time.Millisecond  // a group this slow goes to every holder
	lazyAfter  = 200 * time.Millisecond // otherwise the third holder follows this much later,
	lazyBytes  = 1 << 20                // or this much
	maxUnacked = 64 << 20               // past it, Append waits
	maxLag     = 32 << 20               // a holder this far behind the others is given up
	bufferStep = 256 << 10
)

var errRetry = errors.New("the segment failed")

// ErrWithdrawn is what Append returns if its encode gave no frame.
var ErrWithdrawn = errors.New("the frame was withdrawn")

// group is the frames of one commit.
type group struct {
	end     int64
	sent    time.Time
	fastest time.Duration // when a holder was first seen to have it, if it is slow
	done    chan struct{} // closed once err is set
	err     error

	waiters []*beat.Task
	lastRun *beat.Run // the last that will have it released
}

// await parks t, which is one of the waiters, until the group is done or that is of no use.
func (g *group) await(ctx context.Context, t *beat.Task, isolated <-chan struct{}) error {
	for {
		select {
		case <-g.done:
			return g.err
		case <-isolated:
			return ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		default:
			t.Park()
		}
	}
}

// wake has the waiters look again, one after another.
func (g *group) wake() {
	run := new(beat.Run)
	for _, t := range g.waiters {
		run.Wake(t)
	}
	run.Start()
}

func (g *group) finish(err error) {
	g.err = err
	close(g.done)
	g.wake()
}

// openSegment is a segment that this node writes: a spare, the active one, or a
// retired one whose last frames are on their way. The writer's lock guards it.
//
// base <= every live replica's confirmed <= released <= end(), and acked <= released.
type openSegment struct {
	w        *writer
	id       ID
	quorum   int
	replicas []*replica // in order of preference
	first    time.Time  // of the first frame
	retired  bool

	buf      []byte // the segment from base on; bytes in it never change
	base     int64
	released int64 // offered to holders
	acked    int64

	memory, left []byte // where buf is, and where it was
	leftAt       int64  // no stream needs left once base is here

	forming  *group
	inFlight []*group
	lastBeat time.Time
	nextBeat time.Time // zero unless beat is set
	beat     *time.Timer
	hedge    *time.Timer
}

func (s *openSegment) end() int64 { return s.base + int64(len(s.buf)) }

// alive counts the replicas that have not ended, and ready those of them whose
// holder has started its copy.
func (s *openSegment) alive() int {
	return count(s.replicas, func(r *replica) bool { return !r.ended })
}
func (s *openSegment) ready() int { return count(s.replicas, (*replica).ready) }

// add encodes one frame and returns the group that will commit it.
func (s *openSegment) add(encode func(dst []byte, fresh bool) []byte) (*group, error) {
	if cap(s.buf)-len(s.buf) < min(max(cap(s.memory)/8, bufferStep/4), lazyBytes) { // so that few frames outgrow it
		s.move()
	}
	start, offset := len(s.buf), s.end()
	withdrawn := false
	defer func() {
		// Later frames may rely on this one, so if it is refused or encode
		// panics, the segment ends.
		if s.end() == offset && !withdrawn {
			s.w.retire(s)
		}
	}()
	buf := encode(append(s.buf, make([]byte, frameHeader)...), offset == 0)
	if withdrawn = buf == nil; withdrawn {
		return nil, ErrWithdrawn
	}
	if len(buf)-start-frameHeader > MaxFrame {
		return nil, errors.New("a frame may have at most 256 MiB")
	}
	sealFrame(s.id, offset, buf[start:])
	s.buf = buf
	if offset == 0 {
		s.first = time.Now()
	}
	if s.forming == nil {
		s.forming = &group{done: make(chan struct{})}
	}
	return s.forming, nil
}

// releaseAfter releases the forming group, once the last was released that long ago.
func (s *openSegment) releaseAfter(d time.Duration) {
	switch at := s.lastBeat.Add(d); {
	case s.forming == nil:
	case time.Until(at) <= 0:
		s.release()
	case s.nextBeat.IsZero() || at.Before(s.nextBeat):
		s.nextBeat = at
		s.after(&s.beat, time.Until(at), s.release)
	}
}

// move gives buf room, in other memory, since streams may be sending from where it is.
// Two pieces of memory take turns while the holders keep up.
func (s *openSegment) move() {
	next := s.left[:0]
	size := len(s.buf) + min(3*len(s.buf), maxUnacked/4) + bufferStep
	if s.base < s.leftAt || s.alive() < len(s.replicas) || cap(next) < (len(s.buf)+size+bufferStep)/2 {
		next = make([]byte, 0, size)
	}
	s.left, s.leftAt = s.memory, s.released
	s.memory, s.buf = next, append(next, s.buf...)
}

// after runs fn under the writer's lock after d. *timer always has the same fn.
func (s *openSegment) after(timer **time.Timer, d time.Duration, fn func()) {
	if *timer != nil {
		(*timer).Reset(d)
		return
	}
	*timer = time.AfterFunc(d, func() {
		s.w.mu.Lock()
		defer s.w.mu.Unlock()
		fn()
	})
}

// release commits the forming group on the two holders that are furthest
// ahead. So a holder that is slow once stays the lazy one until it has caught up.
func (s *openSegment) release() {
	g := s.forming
	if g == nil {
		return
	}
	groupCommits.Inc()
	if !s.nextBeat.IsZero() {
		s.nextBeat = time.Time{}
		s.beat.Stop()
	}
	s.forming, s.lastBeat, s.released = nil, time.Now(), s.end()
	g.end, g.sent = s.released, s.lastBeat
	if s.inFlight = append(s.inFlight, g); len(s.inFlight) == 1 {
		s.after(&s.hedge, hedgeAfter, s.hedgeSlowGroups)
	}
	ranked := slices.Clone(s.replicas)
	slices.SortStableFunc(ranked, func(a, b *replica) int { return cmp.Compare(b.progress(), a.progress()) })
	for i, r := range ranked {
		if i < s.quorum || s.released-r.goal >= lazyBytes {
			r.offer()
		}
	}
}

func (s *openSegment) offerToAll() {
	for _, r := range s.replicas {
		r.offer()
	}
}

// hedgeSlowGroups runs every hedgeAfter for as long as a group is slow.
func (s *openSegment) hedgeSlowGroups() {
	if len(s.inFlight) == 0 {
		return
	}
	hedges.Inc()
	s.offerToAll()
	s.hedge.Reset(hedgeAfter)
	g := s.inFlight[0]
	if slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.local && r.confirmed >= g.end }) {
		lone := count(s.replicas, func(r *replica) bool { return !r.local && !r.ended }) == 1
		if s.w.isolation.suspect(g.sent, lone || s.w.opts.InTouch()) {
			s.w.wakeAll()
		}
	}
	s.w.leaveIfStalled(s)
}

// slowness returns how long the oldest group may take on disks that are all like the fastest of its holders.
// Three holders that are all late are more likely slow than stalled, and a spare would only start over.
func (s *openSegment) slowness() time.Duration {
	g := s.inFlight[0]
	if g.fastest == 0 && slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.confirmed >= g.end }) {
		g.fastest = time.Since(g.sent)
	}
	if g.fastest == 0 && s.alive() == copies {
		return lagTimeout
	}
	return stallFactor * g.fastest
}

// advance acknowledges the groups that a quorum has confirmed, and frees the
// bytes that no holder still needs.
func (s *openSegment) advance() {
	confirmed := make([]int64, 0, copies)
	needed := s.released
	for _, r := range s.replicas {
		confirmed = append(confirmed, r.confirmed)
		if !r.ended {
			needed = min(needed, r.confirmed)
		}
	}
	s.buf, s.base = s.buf[needed-s.base:], needed
	acked := largest(confirmed, s.quorum)
	if acked == s.acked {
		return
	}
	ackedBytes.Add(float64(acked - s.acked))
	s.acked = acked
	for len(s.inFlight) > 0 && s.inFlight[0].end <= acked {
		s.w.noteLatency(time.Since(s.inFlight[0].sent))
		s.inFlight[0].finish(nil)
		if run := s.inFlight[0].lastRun; run != nil && !s.w.opts.Overloaded() {
			run.Answered()
		}
		s.inFlight = slices.Delete(s.inFlight, 0, 1)
	}
	if len(s.inFlight) == 0 {
		s.hedge.Stop()
	} else {
		s.hedge.Reset(hedgeAfter - time.Since(s.inFlight[0].sent))
	}
	s.w.announce()
	for _, r := range s.replicas {
		if acked-max(r.confirmed, r.sent) > maxLag {
			r.end(errors.New("it is too far behind"))
		}
	}
}

// giveUp sends every waiting Append to another segment.
func (s *openSegment) giveUp() {
	s.w.retire(s)
	for _, g := range s.inFlight {
		g.finish(errRetry)
	}
	s.inFlight = nil
}
