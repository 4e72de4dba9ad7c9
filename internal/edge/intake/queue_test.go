package intake

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/span/record"
)

func TestAFloodOfProfilesIsRefusedUnreadAndDelaysNoSpan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const decoding = 10 * time.Millisecond
		s := New(Config{}, newMemorySink())
		s.profiles = newQueue(1)
		var read, taken atomic.Int64
		send := func(profiles bool) (time.Duration, error) {
			began := time.Now()
			c := must(s.open(callBytes))
			defer c.release()
			err := s.take(t.Context(), c, body{ticket: Ticket{Profiles: profiles}, read: func() error { read.Add(1); return nil }},
				func(*call, []byte) (*record.Batch, error) {
					time.Sleep(decoding)
					taken.Add(1)
					return record.ProfileBatch(), nil
				})
			return time.Since(began), err
		}
		var all sync.WaitGroup
		for i := range 4000 { // four times what one place decodes, for 10 s
			all.Go(func() {
				if took, err := send(true); took > 2*mostWait || err != nil && !errors.Is(err, errBusy) {
					t.Errorf("a profile took %v: %v", took, err)
				}
			})
			if time.Sleep(decoding / 4); i%100 == 0 {
				all.Go(func() {
					if took, err := send(false); took > decoding || err != nil {
						t.Errorf("spans took %v: %v", took, err)
					}
				})
			}
		}
		if all.Wait(); read.Load() != taken.Load() || taken.Load() < 1000 {
			t.Errorf("%d requests were read, and %d taken", read.Load(), taken.Load())
		}
	})
}

// A node that was paused finds many requests at once, and then that their senders have left.
func TestRequestsThatWereGivenUpLongAgoAreNoPushBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(1)
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		var all sync.WaitGroup
		for range 500 {
			all.Go(func() {
				if err := q.run(ctx, func() error { time.Sleep(time.Millisecond); return nil }); errors.Is(err, errBusy) {
					t.Error(err)
				}
			})
		}
		all.Wait()
	})
}

func TestAPauseDoesNotMakeTheQueueSeemLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(1)
		decode := func(d time.Duration) { _ = q.run(t.Context(), func() error { time.Sleep(d); return nil }) }
		for range 500 {
			decode(time.Millisecond)
		}
		decode(3 * time.Second)
		if q.waiting.Store(1000); q.tooLong() {
			t.Errorf("a second of requests is refused, as one is thought to take %v", time.Duration(q.usual.Load()))
		}
	})
}
