package intake

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/model/stacks"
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
				if err := q.run(ctx, func(*turn) error { time.Sleep(time.Millisecond); return nil }); errors.Is(err, errBusy) {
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
		decode := func(d time.Duration) { _ = q.run(t.Context(), func(*turn) error { time.Sleep(d); return nil }) }
		for range 500 {
			decode(time.Millisecond)
		}
		decode(3 * time.Second)
		if q.waiting.Store(1000); q.tooLong() {
			t.Errorf("a second of requests is refused, as one is thought to take %v", time.Duration(q.usual.Load()))
		}
	})
}

func TestACostlyPushGivesWayAndEndsWithItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 100 * time.Millisecond
		sink := newMemorySink()
		s := New(Config{}, sink)
		s.profiles = newQueue(1)
		push := func(patience time.Duration, profiles int) (time.Duration, error) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			began, c := time.Now(), must(s.open(callBytes))
			defer c.release()
			err := s.take(ctx, c, body{ticket: Ticket{Profiles: true}, read: func() error { return nil }},
				func(c *call, _ []byte) (*record.Batch, error) {
					g := gathered{call: c}
					for i := range profiles {
						if err := g.add(upload{data: []byte("main;work 1"), scopes: []uint64{uint64(i)}, until: 1, compact: func(data []byte, meta stacks.Meta) (stacks.Compacted, error) {
							time.Sleep(each)
							return stacks.ParseFolded(data, meta)
						}}); err != nil {
							return nil, err
						}
					}
					return record.ProfileBatch(g.profiles...), nil
				})
			return time.Since(began), err
		}
		var all sync.WaitGroup
		all.Go(func() {
			if _, err := push(time.Hour, 300); err != nil {
				t.Errorf("the patient sender: %v", err)
			}
		})
		all.Go(func() {
			if took, err := push(5*time.Second, 300); err == nil || took > 5*time.Second+longTurn+each {
				t.Errorf("the sender left after 5 s, and its push ended after %v: %v", took, err)
			}
		})
		for range 10 {
			time.Sleep(time.Second)
			if took, err := push(10*time.Second, 1); err != nil || took > 2*(longTurn+each)+each {
				t.Errorf("an ordinary profile took %v: %v", took, err)
			}
		}
		all.Wait()
		if _, profiles := sink.drain(); len(profiles) != 310 || s.budget.used != 0 || len(s.profiles.places) != 0 {
			t.Errorf("%d profiles are stored; %d bytes and %d places are held", len(profiles), s.budget.used, len(s.profiles.places))
		}
	})
}
