package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"tracefold/internal/node/coord"
)

const (
	replyTimeout = 10 * time.Second // for any one answer of a peer or of etcd
	lagTimeout   = 2 * time.Second  // for a holder's answer, once the others have given theirs
)

// replica is the writer's end of its stream to one holder, which may be the
// writer's own node. One append is outstanding at a time, so a slow holder gets
// larger ones. The writer's lock guards it.
//
// confirmed <= sent <= goal <= s.released.
type replica struct {
	s      *openSegment
	holder coord.Member
	local  bool // the holder is the writer's node
	wake   chan struct{}
	cancel context.CancelFunc

	started   bool
	ended     bool
	goal      int64
	sent      int64
	confirmed int64
	asked     time.Time // when the stream was dialled, or the last append sent
}

func (r *replica) ready() bool   { return r.started && !r.ended }
func (r *replica) waiting() bool { return !r.ended && (!r.started || r.sent > r.confirmed) }

// progress ranks replicas for the next commit.
func (r *replica) progress() int64 {
	if !r.ready() {
		return -1
	}
	return r.confirmed
}

// offer has the holder sync all that is released.
func (r *replica) offer() {
	if r.goal = r.s.released; r.goal > r.sent || r.s.retired {
		signal(r.wake)
	}
}

// check runs on every tick of the writer.
func (r *replica) check() {
	waited := time.Since(r.asked)
	switch {
	case !r.waiting():
		if waited >= lazyAfter/2 {
			r.offer()
		}
	case waited > replyTimeout, waited > lagTimeout && r.s.acked >= max(r.sent, 1) && time.Since(r.s.first) > lagTimeout:
		r.end(fmt.Errorf("no answer in %v", waited.Round(time.Millisecond)))
	}
}

// end closes the stream for good. err is nil if that is no fault of the holder.
func (r *replica) end(err error) {
	if r.ended {
		return
	}
	r.ended = true
	r.cancel()
	s, w := r.s, r.s.w
	if errors.Is(err, io.EOF) && !r.local { // it has fenced the copy, and can hold another
		w.isolation.hear(maxBackoff / 2)
	}
	if err != nil && w.life.Err() == nil {
		if w.suspect(r.holder) {
			slog.Warn("giving up on a segment's holder", "segment", s.id, "holder", r.holder.Name, "error", err)
		}
		failedStreams.Inc()
	}
	if err != nil && s.alive() < s.quorum && !s.canFinish() {
		s.giveUp()
	}
	if len(s.inFlight) > 0 {
		s.offerToAll()
	}
	if s.alive() == 0 {
		s.giveUp()
		delete(w.open, s.id)
	}
	w.review()
}

// canFinish reports whether a retired segment can still acknowledge its last frame.
func (s *openSegment) canFinish() bool {
	return s.retired && count(s.replicas, func(r *replica) bool { return !r.ended || r.confirmed == s.end() }) >= s.quorum
}

// run carries the stream until the replica ends.
func (r *replica) run(ctx context.Context) {
	w := r.s.w
	if r.local {
		go w.hold(w.life, target{r.s.id, r.holder.ID}, localFeed{r, ctx}) // which a disk that hangs may keep for good
		<-ctx.Done()
		r.finish(ctx.Err())
		return
	}
	conn, err := w.peers.DialStream(ctx, r.holder.Addr, streamPath)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		w.spawn(func(context.Context) { r.finish(r.readConfirmations(conn)) })
		err = r.send(ctx, conn)
	}
	r.finish(err)
}

func (r *replica) finish(err error) {
	r.s.w.mu.Lock()
	defer r.s.w.mu.Unlock()
	r.end(err)
}

// send returns nil once the holder has all of a retired segment.
func (r *replica) send(ctx context.Context, conn net.Conn) error {
	if err := writeHello(conn, target{r.s.id, r.holder.ID}); err != nil {
		return err
	}
	for {
		frames, end, err := r.await(ctx)
		if frames == nil {
			return err
		}
		if err := writeAppend(conn, end, frames); err != nil {
			return err
		}
	}
}

// await returns the next frames to send and where they end, or nil if there will be no more.
func (r *replica) await(ctx context.Context) (frames []byte, end int64, _ error) {
	for done := false; len(frames) == 0 && !done; frames, end, done = r.next() {
		select {
		case <-r.wake:
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	}
	return frames, end, nil
}

// localFeed is the stream to the writer's own node, which needs no connection.
type localFeed struct {
	*replica
	life context.Context // ends with the replica
}

func (l localFeed) receive(_ int64, extend func(n int) []byte) ([]byte, error) {
	frames, _, err := l.await(l.life)
	if frames == nil {
		l.finish(err)
		return nil, io.EOF
	}
	return append(extend(len(frames))[:0], frames...), nil
}

func (l localFeed) Close() error {
	l.finish(io.EOF)
	return nil
}

func (r *replica) next() (frames []byte, end int64, done bool) {
	s := r.s
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	if r.ended || s.retired && r.confirmed == s.end() {
		return nil, 0, true
	}
	if r.waiting() || r.goal == r.sent {
		return nil, 0, false
	}
	frames = s.buf[r.sent-s.base : r.goal-s.base]
	r.sent, r.asked = r.goal, time.Now()
	return frames, r.sent, false
}

func (r *replica) readConfirmations(conn net.Conn) error {
	for {
		length, err := readMark(conn, streamFormat)
		if err == nil {
			err = r.confirm(length)
		}
		if err != nil {
			return err
		}
	}
}

func (r *replica) confirm(length int64) error {
	w := r.s.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.ended || length != r.sent {
		return errors.New("it confirmed what was not sent")
	}
	r.confirmed = length
	w.isolation.noteSync(time.Since(r.asked))
	if !r.local || r.s.quorum == 1 {
		w.isolation.hear(0)
	}
	if r.started {
		r.s.advance()
	} else {
		r.started = true
		delete(w.suspects, r.holder.ID)
		w.announce()
	}
	if r.goal > r.sent || r.s.retired {
		signal(r.wake)
	}
	return nil
}
