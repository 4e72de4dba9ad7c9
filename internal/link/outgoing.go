package link

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/background"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// A model of over a second of the link is streamed if it has more than splitChunks.
const splitChunks = 4

// outgoing is the rest of a large model. It starts to cross while the difference of the
// names is made, and the center works on the model while the end of it crosses.
type outgoing struct {
	message               // names the upload, and has no body
	chunks  []frame       // in the order of the model
	named   chan struct{} // closed once the batch's body is made
}

// uploadName names the upload of the item at a place. Its chunks' numbers say which bytes they are.
func (s *Shipper) uploadName(place time.Time) string {
	return fmt.Sprint(place.UnixNano(), "/", s.chunk)
}

// firstChunk returns the number of a part's first chunk. So the same bytes have the same numbers, whoever sends them and
// when. A part has far fewer than a million chunks. Should two parts share a number, the model's hash fails.
func firstChunk(part []byte) uint64 { return xxh3.Hash(part) >> 21 << 20 }

func (s *Shipper) chunksOfPart(upload string, part []byte) (chunks []frame) {
	first := firstChunk(part)
	for b := range slices.Chunk(part, s.chunk) {
		chunks = append(chunks, frame{kindChunk, upload, first + uint64(len(chunks)), b})
	}
	return chunks
}

// split returns the batch of one large model, or nil if that is small or damaged.
func (s *session) split(it *spool.Item, whole heading, file, base []byte, baseHash string) *batch {
	names, err := model.NamesIn(file)
	if err != nil || names.RestBytes(0, len(file)) <= splitChunks*s.chunk {
		return nil
	}
	rest := &outgoing{message: message{route: routeDeliver, name: s.uploadName(it.Place())}, named: make(chan struct{})}
	b := &batch{message: message{route: routeDeliver}, items: []*spool.Item{it}, rest: rest}
	h, body, from := whole, names.Rest(0, file), 0
	h.Base, h.Rest = baseHash, &restRef{Name: rest.name, Bytes: len(body), Chunk: s.chunk}
	for _, cut := range append(slices.Clone(it.Cuts), int64(len(file))) { // if keys were taken out, any cuts will do
		if to := names.RestBytes(0, min(int(cut), len(file))); to > from {
			chunks := s.chunksOfPart(rest.name, body[from:to])
			rest.chunks, h.Rest.Parts = append(rest.chunks, chunks...), append(h.Rest.Parts, restPart{chunks[0].n, to - from})
			from = to
		}
	}
	go background.Do(func() {
		defer close(rest.named)
		began := time.Now()
		payload, err := model.DiffNames(base, names)
		if err != nil {
			h, payload = whole, file
		}
		b.body, _ = packDelivery([]heading{h}, [][]byte{payload}) // the entry came from JSON
		slog.Debug("Made the difference of a model's names", "window", it.Start, "took", time.Since(began), "bytes", len(payload), "rest_bytes", len(body))
	})
	return b
}

// uploadBatch uploads b, and passes handOver the call that has the center act on it.
// For a split model that happens before the last chunks are sent, and the center waits for those.
func (s *session) uploadBatch(b *batch, handOver func(call func() ([]byte, error))) error {
	var before, after sync.WaitGroup
	var todo []frame
	if b.rest != nil {
		held, err := s.resume(&b.rest.message, len(b.rest.chunks))
		if err != nil {
			return err
		}
		todo = slices.DeleteFunc(slices.Clone(b.rest.chunks), func(c frame) bool { return held[c.n] })
		began, landed := time.Now(), s.flight.landed.Load()
		for first := true; len(todo) > 0 && (first || !b.rest.nearlyThere(len(todo)*s.chunk, s.flight.landed.Load()-landed, time.Since(began))); first, todo = false, todo[1:] {
			if err := s.sendChunk(&before, routeDeliver, todo[0]); err != nil {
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
	for _, chunk := range todo {
		if err := s.sendChunk(&after, routeDeliver, chunk); err != nil {
			return err
		}
	}
	return nil
}

// nearlyThere reports whether the names are ready, and the bytes that are left will cross well within callLimit, given how many have in some time.
func (o *outgoing) nearlyThere(left int, crossed int64, in time.Duration) bool {
	select {
	case <-o.named: // the first few chunks may only have filled a buffer, so they count as if they took a second
		return float64(left) <= float64(crossed)/max(in.Seconds(), 1)*callLimit.Seconds()/2
	default:
		return false
	}
}
