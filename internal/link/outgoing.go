package link

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// A model of over a second of the link is streamed if it has more than splitChunks.
const splitChunks = 4

// outgoing is the rest of a large model. It starts to cross while the difference of the
// names is made, and the center works on the model while the end of it crosses.
type outgoing struct {
	message
	named chan struct{} // closed once the batch's body is made
}

// split returns the batch of one large model, or nil if that is small or damaged.
func (s *session) split(it *spool.Item, whole heading, file, base []byte, baseHash string) *batch {
	names, err := model.NamesIn(file)
	if err != nil || names.RestBytes(0, len(file)) <= splitChunks*s.chunk {
		return nil
	}
	name := fmt.Sprint(it.Hash(), whole.Sent, "/", s.chunk) // two windows may have the same bytes
	rest := &outgoing{message: message{route: routeDeliver, body: names.Rest(0, file), name: name}, named: make(chan struct{})}
	b := &batch{message: message{route: routeDeliver}, items: []*spool.Item{it}, rest: rest}
	h := whole
	h.Base, h.Rest = baseHash, &restRef{name, len(rest.body), s.chunk}
	go background.Do(func() {
		defer close(rest.named)
		began := time.Now()
		payload, err := model.DiffNames(base, names)
		if err != nil {
			h, payload = whole, file
		}
		b.body, _ = packDelivery([]heading{h}, [][]byte{payload}) // the entry came from JSON
		slog.Debug("Made the difference of a model's names", "window", it.Start, "took", time.Since(began), "bytes", len(payload), "rest_bytes", len(rest.body))
	})
	return b
}

// uploadBatch uploads b, and passes handOver the call that has the center act on it.
// For a split model that happens before the last chunks are sent, and the center waits for those.
func (s *session) uploadBatch(b *batch, handOver func(call func() ([]byte, error))) error {
	var before, after sync.WaitGroup
	var todo []int
	if b.rest != nil {
		held, err := s.resume(&b.rest.message, s.chunks(&b.rest.message))
		if err != nil {
			return err
		}
		for i := range s.chunks(&b.rest.message) {
			if !held[uint64(i)] {
				todo = append(todo, i)
			}
		}
		for first := true; len(todo) > 0 && (first || !s.nearlyThere(b.rest, len(todo))); first, todo = false, todo[1:] {
			if err := s.sendChunk(&before, &b.rest.message, todo[0]); err != nil {
				return err
			}
		}
		select {
		case <-b.rest.named:
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	call, err := s.upload(&b.message, nil)
	if err != nil {
		return err
	}
	handOver(func() ([]byte, error) { before.Wait(); return call() })
	for _, i := range todo {
		if err := s.sendChunk(&after, &b.rest.message, i); err != nil {
			return err
		}
	}
	return nil
}

// nearlyThere reports whether the names are ready, and the chunks that are left will cross well within callLimit.
func (s *session) nearlyThere(rest *outgoing, left int) bool {
	select {
	case <-rest.named:
		return float64(left*s.chunk*8) <= float64(s.pacer.bitsPerSecond())*callLimit.Seconds()/2
	default:
		return false
	}
}
