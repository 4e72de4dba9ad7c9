package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/text"
	"tracefold/internal/node/store"
)

// A large model is streamed from the store a part at a time. Its parts, less their names, go into one upload, which starts to cross
// while the difference of the names is made. That goes in the delivery, and the center works on the model while the last parts cross.

// A model of over a second of the link is streamed if it has more than splitChunks.
const splitChunks = 4

// lostPart ends a session that has begun to send a model of which some part has no copy left.
type lostPart struct{ place time.Time }

func (lostPart) Error() string { return "every copy of a part of a spooled model is lost" }

// outgoing is a large model on its way. It outlives a session.
type outgoing struct {
	message // names the upload, and has no body
	item    *spool.Item
	open    func(context.Context) *spool.Reader
	parts   spool.Manifest

	names   model.Names
	leftOut model.Names   // of the upload: those, unless the center could not patch the last model
	read    chan struct{} // closed once those are set
	named   chan struct{} // closed once the batch's body is made
	failure error         // of reading the names
}

// uploadName names the upload of a window's parts. Their chunks' numbers say which bytes they are.
func (s *Shipper) uploadName(start time.Time, withNames bool) string {
	return fmt.Sprint(start.UnixNano(), "/", s.chunk, "/", withNames)
}

// firstChunk returns the number of a part's first chunk, given the part's hash and its bytes in the upload. A part has
// far fewer than a million chunks.
func firstChunk(hash string, bytes int) uint64 {
	return xxh3.HashStringSeed(hash, uint64(bytes)) >> 21 << 20
}

// stream returns the batch of one large model. changed is that model, if it has lost dropped keys since it was stored.
func (s *session) stream(it *spool.Item, h heading, changed []byte) *batch {
	q := &s.queue
	o := &outgoing{message: message{route: routeDeliver, name: s.uploadName(it.Start, q.whole)}, item: it, read: make(chan struct{}), named: make(chan struct{})}
	o.open = func(ctx context.Context) *spool.Reader { return s.spool.Open(ctx, it) }
	if o.parts = it.Manifest; h.Sent != "" {
		o.open = func(ctx context.Context) *spool.Reader {
			return spool.NewReader(ctx, nil, spool.Location{Content: spool.Content{Main: changed}})
		}
	}
	if len(h.Sizes) == 0 {
		o.parts = spool.Manifest{{Bytes: h.ModelBytes, Hash: h.sentHash()}}
	}
	b := &batch{message: message{route: routeDeliver}, items: []*spool.Item{it}, rest: o}
	base, whole := q.base, q.whole
	o.begun = s.headStart.end(it.Start) || q.cursor.IsZero() // the latter perhaps by another shipper, or from an earlier queue
	q.cursor, q.base, q.whole = it.Place(), baseModel{it.ModelHash, o.awaitNames}, false
	go background.Do(func() {
		defer close(o.named)
		began := time.Now()
		if o.failure = o.readNames(s.life); !whole {
			o.leftOut = o.names
		}
		close(o.read)
		var payload []byte
		if len(o.leftOut.Sections) > 0 {
			var err error
			if payload, err = text.Diff(base.get(), o.names); err != nil { // it is then sent whole, for the center to refuse
				o.failure = fmt.Errorf("%w: %w", errNoBase, err)
			}
			h.Base = base.hash
		}
		h.Rest = o.describe(s.chunk)
		b.body, _ = packDelivery([]heading{h}, [][]byte{payload}) // the entry came from JSON
		slog.Debug("Made the difference of a model's names", "window", it.Start, "took", time.Since(began), "bytes", len(payload))
	})
	return b
}

// readNames leaves a model that cannot be decoded without names. It goes as it is, so that the center refuses it and it is made again.
func (o *outgoing) readNames(ctx context.Context) error {
	return o.insist(ctx, func(r *spool.Reader) {
		if m, err := model.OpenAt(r.Size(), r.ReadAt); err == nil {
			if names, err := m.Names(); err == nil && int64(names.Size) == r.Size() {
				o.names = names
			}
		}
	})
}

// insist calls read until the store has given all that it asked for.
func (o *outgoing) insist(ctx context.Context, read func(*spool.Reader)) error {
	for {
		r := o.open(ctx)
		read(r)
		switch err := r.Err(); {
		case errors.Is(err, store.ErrLost):
			return lostPart{o.item.Place()}
		case errors.Is(err, store.ErrNotFound):
			return spool.ErrChanged
		case err == nil || !clock.Sleep(ctx, time.Second):
			return err
		default:
			slog.Warn("cannot read the spool; trying again", "err", err)
		}
	}
}

func (o *outgoing) awaitNames() model.Names {
	<-o.read
	return o.names
}

// describe returns what the center needs to find the parts in the upload. The names must have been read.
func (o *outgoing) describe(chunk int) *restRef {
	ref, at := &restRef{Name: o.name, Chunk: chunk}, 0
	for _, p := range o.parts {
		size := o.leftOut.RestBytes(at, int(p.Bytes))
		ref.Parts, ref.Bytes, at = append(ref.Parts, restPart{firstChunk(p.Hash, size), size}), ref.Bytes+size, at+int(p.Bytes)
	}
	return ref
}

// await waits for a channel to be closed, unless the session ends.
func (s *session) await(closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// uploadBatch uploads b, and passes handOver the call that has the center act on it.
// For a large model that happens before the last chunks are sent, and the center waits for those.
func (s *session) uploadBatch(b *batch, handOver func(call func() ([]byte, error))) error {
	sending, handedOver := new(sync.WaitGroup), false
	finish := func() error {
		if b.rest != nil {
			if err := s.await(b.rest.named); err != nil {
				return err
			} else if b.rest.failure != nil {
				return b.rest.failure
			}
		}
		call, err := s.upload(&b.message, nil)
		if before := sending; err == nil {
			handOver(func() ([]byte, error) { before.Wait(); return call() })
		}
		sending, handedOver = new(sync.WaitGroup), true
		return err
	}
	if b.rest != nil {
		began, landed := time.Now(), s.flight.landed.Load()
		err := s.eachMissingChunk(b.rest, func(chunk frame, left int) error {
			err := s.sendChunk(sending, routeDeliver, chunk)
			if err == nil && !handedOver && b.rest.nearlyThere(left*s.chunk, s.flight.landed.Load()-landed, time.Since(began)) {
				err = finish()
			}
			return err
		})
		if err != nil || handedOver {
			return err
		}
	}
	return finish()
}

// eachMissingChunk calls send with each chunk of a model that the center lacks, and how many are left after it. It reads one part ahead.
func (s *session) eachMissingChunk(o *outgoing, send func(chunk frame, left int) error) error {
	held := map[uint64]bool{}
	arrived, err := s.resume(&o.message, int(o.item.ModelBytes)/s.chunk+len(o.parts))
	maps.Copy(held, arrived)
	if err == nil {
		err = s.await(o.read)
	}
	if err != nil {
		return err
	}
	if o.name == s.uploadName(o.item.Start, false) {
		s.headStart.addSent(s, o.item.Start, held)
	}
	ref, left := o.describe(s.chunk), 0
	missing := make([]bool, len(ref.Parts))
	for i, p := range ref.Parts {
		for n := range uint64(ref.chunks(p)) {
			if !held[p.First+n] {
				missing[i], left = true, left+1
			}
		}
	}
	var failure error
	parts := make(chan []frame)
	go func() {
		defer close(parts)
		for i := 0; i < len(missing) && failure == nil; i++ {
			if !missing[i] {
				continue
			}
			var chunks []frame
			failure = o.insist(s.ctx, func(r *spool.Reader) {
				if part, err := r.Part(i); err == nil {
					chunks = s.chunksOfPart(o.name, ref.Parts[i].First, o.leftOut.Rest(int(r.Starts[i]), part))
				}
			})
			select {
			case parts <- slices.DeleteFunc(chunks, func(c frame) bool { return held[c.n] }):
			case <-s.ctx.Done():
				failure = context.Cause(s.ctx)
			}
		}
	}()
	for chunks := range parts {
		for _, chunk := range chunks {
			left--
			if err := send(chunk, left); err != nil {
				return err // which ends the session
			}
		}
	}
	return failure
}

func (s *session) chunksOfPart(upload string, first uint64, part []byte) (chunks []frame) {
	for b := range slices.Chunk(part, s.chunk) {
		chunks = append(chunks, frame{kindChunk, upload, first + uint64(len(chunks)), b})
	}
	return chunks
}

// nearlyThere reports whether the names are ready, and the bytes that are left will cross well within callLimit, given how many have in some time.
func (o *outgoing) nearlyThere(left int, crossed int64, in time.Duration) bool {
	select {
	case <-o.named: // the first few chunks may only have filled a buffer, so they count as if they took a second
		return o.failure != nil || float64(left) <= float64(crossed)/max(in.Seconds(), 1)*callLimit.Seconds()/2
	default:
		return false
	}
}
