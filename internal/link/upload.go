package link

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/link/spool"
)

// A chunk that takes longer than slowChunk means that the link is slower than
// its configured rate, and that more connections would only queue.
const slowChunk = 2 * time.Second

// message is a request of any size. One larger than a chunk is uploaded first.
type message struct {
	route      string
	body       []byte
	replyBytes int    // the largest reply expected
	name       string // of its upload: the hash of body, unless it is given
	begun      bool   // its upload
}

// upload sends the chunks of m that the center does not hold. It sends each
// through admit, if given, and returns as soon as the last is on its way. The
// result then waits for them all and has the center act on the message.
func (s *session) upload(m *message, admit func(bytes int, send func() error) error) (call func() ([]byte, error), err error) {
	if admit == nil {
		admit = func(_ int, send func() error) error { return send() }
	}
	if len(m.body) <= s.chunk {
		return func() ([]byte, error) {
			return s.exchange(frame{kind: kindCall, name: m.route, body: m.body}, m.replyBytes, s.chunkLimit()+callLimit)
		}, admit(len(m.body), s.ctx.Err)
	}
	chunks := s.chunks(m)
	held, err := s.resume(m, chunks)
	if err != nil {
		return nil, err
	}
	var sending sync.WaitGroup
	for i := range chunks {
		if held[uint64(i)] {
			continue
		}
		if err := admit(len(s.chunkOf(m, i).body), func() error { return s.sendChunk(&sending, m.route, s.chunkOf(m, i)) }); err != nil {
			return nil, err
		}
	}
	return func() ([]byte, error) {
		sending.Wait()
		if s.ctx.Err() != nil {
			return nil, context.Cause(s.ctx)
		}
		return s.exchange(frame{kindUploaded, m.route, uint64(chunks), []byte(m.name)}, m.replyBytes, s.chunkLimit()+callLimit)
	}, nil
}

func (s *session) chunks(m *message) int { return (len(m.body) + s.chunk - 1) / s.chunk }

func (s *session) chunkOf(m *message, i int) frame {
	return frame{kindChunk, m.name, uint64(i), m.body[i*s.chunk : min((i+1)*s.chunk, len(m.body))]}
}

// resume returns the chunks of m that an earlier session got to this center.
func (s *session) resume(m *message, chunks int) (map[uint64]bool, error) {
	if m.name == "" {
		m.name = spool.Hash(m.body)
	}
	if !m.begun {
		m.begun = true
		return nil, nil
	}
	body, err := s.exchange(frame{kind: kindHave, name: m.name}, min(binary.MaxVarintLen64*chunks, s.chunk), s.chunkLimit())
	held := map[uint64]bool{}
	for in := codec.NewReader(body); in.Len() > 0; {
		held[in.Uvarint()] = true
	}
	return held, err
}

// sendChunk waits for a slot and for the pacer, and sends a chunk in the background.
func (s *session) sendChunk(sending *sync.WaitGroup, route string, chunk frame) error {
	select {
	case <-s.slots:
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
	req := chunk.encode()
	cost := wireBytes(len(req))
	if err := s.pacer.take(s.ctx, cost); err != nil {
		return err
	}
	sending.Go(func() {
		s.flight.underWay.Add(1)
		_, took, err := s.send(req, cost, s.chunkLimit())
		s.flight.underWay.Add(-1)
		if err != nil {
			s.end(err)
		} else {
			if route == routeDeliver {
				s.moved()
			}
			s.flight.landed.Add(int64(len(req)))
		}
		s.freeSlot(took)
	})
	return nil
}

// freeSlot widens the session after a quick chunk and narrows it after a slow one.
func (s *session) freeSlot(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	width := min(s.width+2, s.maxWidth)
	if took > slowChunk {
		width = max(s.width-1, 1)
	}
	for range width - s.width + 1 {
		s.slots <- struct{}{}
	}
	s.width = width
}
