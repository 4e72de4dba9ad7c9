package link

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/store"
)

// A model of at most minBase bytes is no use as a base: an idle window would
// make the link forget every name.
const minBase = 2048

// batch is consecutive windows that are delivered and confirmed together.
type batch struct {
	message
	items []*spool.Item
	rest  *outgoing // if it is one large model
}

// queue is the part of the spool that is on its way. It outlives a session, so
// that the next one sends the same bytes and can resume their upload.
type queue struct {
	mu      sync.Mutex
	batches []*batch // packed and not yet confirmed, oldest first

	cursor   time.Time // the Place of the last item packed
	base     []byte    // the last model packed that is worth referring to
	baseHash string
	whole    bool // the center could not patch, so the next batch holds files and no differences
	// resumes excepts a large model, whose rest the center may still hold. It is off at every other refusal, in case that is at fault.
	resumes bool
}

func (q *queue) list() []*batch {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.batches)
}

func (q *queue) push(b *batch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batches = append(q.batches, b)
}

// drop forgets the batches that end with the item at a place, or before it.
func (q *queue) drop(place time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batches = slices.DeleteFunc(q.batches, func(b *batch) bool { return !b.items[len(b.items)-1].Place().After(place) })
}

// begun reports whether some center may hold part of an upload.
func (q *queue) begun() bool {
	return slices.ContainsFunc(q.list(), func(b *batch) bool { return b.begun || b.rest != nil && b.rest.begun })
}

// ship delivers the spool until the session ends. Packing, uploading and the
// center's work overlap, but a batch is handed over only after the one before
// it is confirmed. So the center may take a gap before a batch as a loss.
func (s *session) ship() {
	if err := s.skipTo(s.tip); err != nil {
		s.end(err)
		return
	}
	type uploaded struct {
		*batch
		call func() ([]byte, error)
	}
	packed, ready := make(chan *batch), make(chan uploaded, 1)
	var stages sync.WaitGroup
	defer stages.Wait()
	stages.Go(func() {
		defer close(packed)
		s.packAll(packed)
	})
	stages.Go(func() {
		defer close(ready)
		s.end(s.uploadAll(packed, func(b *batch, call func() ([]byte, error)) { ready <- uploaded{b, call} }))
	})
	for u := range ready {
		if s.ctx.Err() != nil {
			continue
		}
		_, err := u.call()
		if err == nil {
			err = s.confirm(u.items)
		}
		if err == nil {
			err = s.betweenWindows(false)
		}
		if err != nil {
			s.end(err)
		}
	}
}

// uploadAll uploads each batch, and early parts between batches, until the session ends. See uploadBatch for handOver.
func (s *session) uploadAll(packed <-chan *batch, handOver func(b *batch, call func() ([]byte, error))) (err error) {
	early := s.newHeadStart()
	s.headStart.Store(early)
	defer s.headStart.CompareAndSwap(early, nil)
	var sendingEarly sync.WaitGroup
	for err == nil {
		select {
		case <-early.ready:
			err = s.sendEarly(early, &sendingEarly)
		case b, more := <-packed:
			if !more {
				return context.Cause(s.ctx)
			}
			early.end(b.items[len(b.items)-1].Place())
			s.paused.Store(nil)
			sendingEarly.Wait() // so that the center lists those chunks too
			err = s.uploadBatch(b, func(call func() ([]byte, error)) {
				s.paused.Store(new(time.Now()))
				handOver(b, call)
				s.paused.Store(nil)
			})
			s.paused.Store(new(time.Now()))
		}
	}
	return err
}

// skipTo confirms the windows up to the one whose hash is tip. The center has
// them, but its confirmation was lost.
func (s *session) skipTo(tip string) error {
	items := s.spool.Oldest(2 * maxBatch)
	i := slices.IndexFunc(items, func(it *spool.Item) bool { return it.Hash() == tip })
	if i < 0 {
		return nil
	}
	// A hash vouches only for its own chain. And only a delivery shows what the center has of a model that was withdrawn or taken over.
	for k, it := range items[:i+1] {
		if it.Replaces != "" || !it.Queued.IsZero() || k > 0 && it.Prev != items[k-1].Hash() {
			return nil
		}
	}
	if items[i].Place().After(s.queue.cursor) {
		s.queue.cursor = items[i].Place()
	}
	return s.confirm(items[:i+1])
}

func (s *session) confirm(items []*spool.Item) error {
	for {
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		err := s.spool.Confirm(ctx, items)
		cancel()
		if err == nil {
			break
		}
		if errors.Is(err, spool.ErrChanged) || !clock.Sleep(s.ctx, leaseCheck) {
			return err
		}
	}
	s.queue.drop(items[len(items)-1].Place())
	s.patience.Store(int64(minPatience))
	s.gaveWay.Store(0)
	s.wasMissing.Store(false)
	s.isBusy.Store(false)
	s.stay.confirmed()
	s.moved()
	shippedWindows.Add(float64(len(items)))
	return nil
}

// packAll offers the batches left by the last session, then new ones, until the session ends.
func (s *session) packAll(out chan<- *batch) {
	for left := s.queue.list(); s.ctx.Err() == nil; {
		if len(left) == 0 {
			b, err := s.pack()
			if err != nil {
				if clock.Sleep(s.ctx, time.Second) {
					slog.Warn("cannot read the spool; trying again", "err", err)
				}
				continue
			}
			s.queue.push(b)
			left = append(left, b)
		}
		select {
		case out <- left[0]:
			left = slices.Delete(left, 0, 1) // which lets go of it
		case <-s.ctx.Done():
		}
	}
}

// keysToDrop returns those of the region's dropped keys that data may still hold, given the ones that intake removed from it.
func keysToDrop(dropped, atIntake []string) []string {
	return slices.DeleteFunc(slices.Clone(dropped), func(key string) bool { return slices.Contains(atIntake, key) })
}

// batchBytes is about a second of the link. A larger model goes by itself.
func (s *Shipper) batchBytes() int64 { return min(s.cfg.BitsPerSecond/8, 8<<20) }

// withoutDroppedKeys is model.Without, for the keys that intake may have let in.
// A model that cannot be decoded goes as it is, so that the center refuses it and it is made again.
func withoutDroppedKeys(it *spool.Item, file []byte, dropped []string) (without []byte) {
	if keys := keysToDrop(dropped, it.Dropped); len(keys) > 0 {
		background.Do(func() {
			if err := model.Guard(func() (err error) { without, err = model.Without(file, keys); return err }); err != nil {
				slog.Error("cannot take the dropped keys out of a spooled model", "window", it.Start, "err", err)
			}
		})
	}
	return without
}

// pack waits for windows past the cursor, and makes a batch of about a second
// of the link, or of one window.
func (s *session) pack() (*batch, error) {
	q := &s.queue
	items, err := s.spool.After(s.ctx, q.cursor, maxBatch)
	if err != nil {
		return nil, err
	}
	var headings []heading
	var payloads [][]byte
	base, baseHash := q.base, q.baseHash
	room := s.batchBytes()
	for i, it := range items {
		if room -= it.ModelBytes; room < 0 && i > 0 {
			break
		}
		if i > 0 && !it.Start.After(items[i-1].Start) { // it was taken over, and a delivery's windows must rise
			break
		}
		file, err := s.spool.Model(s.ctx, it)
		if errors.Is(err, store.ErrLost) && !it.Salvaged && s.cfg.Remake != nil && s.cfg.Remake(s.ctx, it.Start) == nil {
			err = spool.ErrChanged
		}
		if errors.Is(err, store.ErrLost) {
			slog.Error("every copy of a spooled model is lost; the center will show the window as lost", "window", it.Start)
			headings = append(headings, heading{Entry: it.Entry, Lost: true})
			payloads = append(payloads, nil)
			continue
		}
		h := heading{Entry: it.Entry}
		if err == nil {
			h.Coverage, err = s.spool.Coverage(s.ctx, it)
		}
		if err != nil && i == 0 {
			return nil, err
		}
		if err != nil {
			break
		}
		h.Lacks = RegionDrops(s.cluster, slices.Concat(s.cfg.DropKeys, it.Dropped))
		if without := withoutDroppedKeys(it, file, h.Lacks); without != nil {
			file, h.Sent, h.ModelBytes = without, spool.Hash(without), int64(len(without))
		}
		if room < 0 && (!q.whole || q.resumes) {
			if b := s.split(it, h, file, base, baseHash); b != nil {
				q.cursor, q.base, q.baseHash = it.Place(), file, it.ModelHash
				b.rest.begun, q.whole = q.whole || len(it.Cuts) > 0, false // some parts may have crossed early
				return b, nil
			}
		}
		if len(file) <= minBase || q.whole {
			payloads = append(payloads, file)
		} else {
			background.Do(func() { payloads = append(payloads, model.Diff(base, file)) })
			h.Base = baseHash
		}
		headings, room = append(headings, h), room-int64(len(h.Coverage))
		if len(file) > minBase {
			base, baseHash = file, it.ModelHash
		}
	}
	body, err := packDelivery(headings, payloads)
	if err != nil {
		return nil, err
	}
	items = items[:len(headings)]
	q.cursor, q.base, q.baseHash, q.whole = items[len(items)-1].Place(), base, baseHash, false
	return &batch{message: message{route: routeDeliver, body: body}, items: items}, nil
}
