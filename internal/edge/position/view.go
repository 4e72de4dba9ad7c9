package position

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

// Snapshot is the region's records as of one revision. It is immutable.
type Snapshot struct {
	State        *State // nil until the region's first cut
	StateRev     int64
	Positions    []*Position     // consecutive, from State.Replay
	Fingerprints []*Fingerprints // oldest first
	Digests      []*Digests      // likewise
	Consumed     []*Consumed     // likewise
	Checkpoints  []*Checkpoint
	Former       *Former // nil unless etcd has lost data
	Answer       *Answer // nil until the center has given one
	// Heard is when this node saw the last cut being made. It is zero if the cut
	// was already there when the node began to follow.
	Heard time.Time

	then     int64         // the region's time at Heard
	asleep   time.Duration // View.Asleep at Heard
	loaded   bool
	outdated chan struct{}
}

// Outdated is closed once there is a newer snapshot.
func (s *Snapshot) Outdated() <-chan struct{} { return s.outdated }

// Now is the region's time, once a log position has been heard. It owes nothing to this node's wall clock.
func (s *Snapshot) Now() int64 { return s.then + int64(time.Since(s.Heard)) }

// hear notes that a log position has just been made, or else that the news is late: a paused node hears of old log positions
// when it wakes. So Now goes back only as fast as the region's time can fall behind.
func (s *Snapshot) hear(c *Position) {
	now, then := time.Now(), c.Time
	if !s.Heard.IsZero() {
		passed := now.Sub(s.Heard)
		then = max(then, s.then+int64(passed-min(passed, 2*Every)/4))
	}
	s.Heard, s.then = now, then
}

// Unchanged holds while the region's State is that of s.
func (s *Snapshot) Unchanged() coord.Cond { return coord.Unchanged(stateKey, s.StateRev) }

// Position returns the log position of that number, or nil.
func (s *Snapshot) Position(seq uint64) *Position {
	if len(s.Positions) == 0 || seq-s.Positions[0].Seq >= uint64(len(s.Positions)) {
		return nil
	}
	return s.Positions[seq-s.Positions[0].Seq]
}

// Last returns the latest log position, or nil.
func (s *Snapshot) Last() *Position {
	if len(s.Positions) == 0 {
		return nil
	}
	return s.Positions[len(s.Positions)-1]
}

// Seq returns the number of the latest log position, or 0.
func (s *Snapshot) Seq() uint64 {
	if last := s.Last(); last != nil {
		return last.Seq
	}
	return 0
}

// HorizonWaits reports whether the duplicate horizon stood still in the last log position.
func (s *Snapshot) HorizonWaits() bool {
	n := len(s.Positions)
	return n > 1 && s.Positions[n-1].Accepting == s.Positions[n-2].Accepting
}

// Offsets returns how much of each segment is cut, up to and including the
// first n of s.Cuts.
func (s *Snapshot) Offsets(n int) map[segment.ID]int64 {
	offsets := map[segment.ID]int64{}
	if s.State != nil {
		maps.Copy(offsets, s.State.Base)
	}
	for _, c := range s.Positions[:n] {
		for _, r := range c.Ranges {
			offsets[r.Segment] = max(offsets[r.Segment], r.To)
		}
		for _, id := range c.Gone {
			delete(offsets, id)
		}
	}
	return offsets
}

// Awaited returns the segments that a model has gone without, and that are not known to be lost.
func (s *Snapshot) Awaited() []segment.ID {
	if s.State == nil {
		return nil
	}
	offsets, awaited := s.Offsets(len(s.Positions)), map[segment.ID]bool{}
	for id := range s.State.Skipped {
		_, awaited[id] = offsets[id]
	}
	for _, u := range s.Last().UnknownLength {
		awaited[u.Segment] = !u.Lost && (awaited[u.Segment] || u.Since < s.State.Next)
	}
	maps.DeleteFunc(awaited, func(_ segment.ID, is bool) bool { return !is })
	return slices.Sorted(maps.Keys(awaited))
}

// View follows the region's records.
type View struct {
	// Asleep returns how long the machine has slept in all. NewView makes it clock.Asleep.
	Asleep func() time.Duration

	current atomic.Pointer[Snapshot]
}

// NewView returns a view that is empty until Follow runs.
func NewView() *View {
	v := &View{Asleep: clock.Asleep}
	v.current.Store(&Snapshot{outdated: make(chan struct{})})
	return v
}

// Current returns the latest snapshot.
func (v *View) Current() *Snapshot { return v.current.Load() }

// Slept returns how long the machine has slept since it heard the last log position of s. Snapshot.Now leaves that out.
func (v *View) Slept(s *Snapshot) time.Duration {
	if s.Heard.IsZero() {
		return 0
	}
	return v.Asleep() - s.asleep
}

// Await returns the first loaded snapshot that satisfies ok.
func (v *View) Await(ctx context.Context, ok func(*Snapshot) bool) (*Snapshot, error) {
	for ctx.Err() == nil {
		s := v.Current()
		if s.loaded && ok(s) {
			return s, nil
		}
		select {
		case <-s.outdated:
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

// Until returns a context that also ends at the first loaded snapshot that satisfies over.
func (v *View) Until(ctx context.Context, over func(*Snapshot) bool) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		_, _ = v.Await(ctx, over) // either way it has ended
	}()
	return ctx, stop
}

// Follow keeps v current until ctx ends. It fails on a record it cannot read.
func (v *View) Follow(ctx context.Context, kv coord.KV) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var failure error
	kv.Watch(ctx, prefix, func(all bool, changed []coord.Entry) {
		old := v.Current()
		next := &Snapshot{Heard: old.Heard, then: old.then, asleep: old.asleep, loaded: true, outdated: make(chan struct{})}
		if !all {
			next.State, next.StateRev = old.State, old.StateRev
			next.Positions, next.Fingerprints = slices.Clone(old.Positions), slices.Clone(old.Fingerprints)
			next.Digests, next.Checkpoints = slices.Clone(old.Digests), slices.Clone(old.Checkpoints)
			next.Consumed, next.Former, next.Answer = slices.Clone(old.Consumed), old.Former, old.Answer
		}
		if failure = cmp.Or(failure, next.apply(changed)); failure != nil {
			stop()
			return
		}
		if last := next.Last(); old.loaded && last != nil && (old.Last() == nil || old.Last().Seq != last.Seq) {
			next.then, next.asleep = next.then+int64(v.Slept(old)), v.Asleep()
			next.hear(last)
		}
		v.current.Store(next)
		close(old.outdated)
	})
	return failure
}

func (s *Snapshot) apply(changed []coord.Entry) error {
	for _, e := range changed {
		var err error
		switch {
		case e.Key == stateKey:
			s.State, s.StateRev = new(State), e.Rev
			err = s.State.decode(e.Value)
		case e.Key == formerKey:
			if s.Former = nil; e.Value != nil {
				err = format.UnwrapJSON(e.Value, &s.Former)
			}
		case e.Key == answerKey:
			if s.Answer = nil; e.Value != nil {
				err = format.UnwrapJSON(e.Value, &s.Answer)
			}
		case strings.HasPrefix(e.Key, positionPrefix):
			s.Positions, err = update(s.Positions, e)
		case strings.HasPrefix(e.Key, fingerprintPrefix):
			s.Fingerprints, err = update(s.Fingerprints, e)
		case strings.HasPrefix(e.Key, digestPrefix):
			s.Digests, err = update(s.Digests, e)
		case strings.HasPrefix(e.Key, consumedPrefix):
			s.Consumed, err = update(s.Consumed, e)
		case strings.HasPrefix(e.Key, checkpointPrefix):
			s.Checkpoints, err = update(s.Checkpoints, e)
		}
		if err != nil {
			return fmt.Errorf("read %s from etcd: %w", e.Key, err)
		}
	}
	return nil
}

// update applies a write or a deletion to records that are sorted by key.
func update[T any, P interface {
	*T
	key() string
	decode([]byte) error
}](records []P, e coord.Entry) ([]P, error) {
	i, found := slices.BinarySearchFunc(records, e.Key, func(r P, key string) int { return cmp.Compare(r.key(), key) })
	if found {
		records = slices.Delete(records, i, i+1)
	}
	if e.Value == nil {
		return records, nil
	}
	r := P(new(T))
	return slices.Insert(records, i, r), r.decode(e.Value)
}
