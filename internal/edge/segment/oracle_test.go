package segment

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
)

// oracle knows which frames were acknowledged. It reads segments as a region's
// leader would, and holds every Poll against what State promises.
type oracle struct {
	r *region

	mu       sync.Mutex
	frames   uint64
	pending  map[uint64]sent // acknowledged, and not yet read
	seen     map[uint64]bool
	segments map[ID]*consumed
	keep     time.Duration // a closed segment is dropped after this long
	mayLose  bool
	opaque   bool            // the frames are not the oracle's own
	flagged  []State         // every Stuck, Away or Lost state, once for each Poll
	lost     map[string]bool // writers with a Lost segment
	current  *Repairer
	states   []State
	polled   time.Time
}

type sent struct {
	writer string
	acked  time.Time
}

type consumed struct {
	length   int64    // the most that any Repairer reported
	read     int64    // of that
	counted  int64    // of that, before it last returned
	frames   []uint64 // in what was read
	closedAt time.Time
	dropped  bool
	givenUp  bool // it was once dropped as Lost
}

func newOracle(r *region) *oracle {
	return &oracle{
		r: r, keep: time.Hour, pending: map[uint64]sent{}, seen: map[uint64]bool{},
		segments: map[ID]*consumed{}, lost: map[string]bool{},
	}
}

func locked[T any](o *oracle, get func() T) T {
	o.mu.Lock()
	defer o.mu.Unlock()
	return get()
}

func (o *oracle) repairer() *Repairer     { return locked(o, func() *Repairer { return o.current }) }
func (o *oracle) latest() []State         { return locked(o, func() []State { return o.states }) }
func (o *oracle) flags() []State          { return locked(o, func() []State { return o.flagged }) }
func (o *oracle) allowLoss()              { locked(o, func() any { o.mayLose = true; return nil }) }
func (o *oracle) ignoreFrames()           { locked(o, func() any { o.opaque = true; return nil }) }
func (o *oracle) setKeep(d time.Duration) { locked(o, func() any { o.keep = d; return nil }) }

func (o *oracle) emptySince(t time.Time) bool {
	return locked(o, func() bool { return len(o.states) == 0 && o.polled.After(t) })
}

// find returns the first of the latest states that matches.
func (o *oracle) find(match func(State) bool) (State, bool) {
	states := o.latest()
	if i := slices.IndexFunc(states, match); i >= 0 {
		return states[i], true
	}
	return State{}, false
}

// send appends a frame: its number, that of the frame before it, and padding.
func (o *oracle) send(p *process, padding int) error {
	return o.sendIn(context.Background(), p, padding)
}

func (o *oracle) sendIn(ctx context.Context, p *process, padding int) error {
	number := locked(o, func() uint64 { o.frames++; return o.frames })
	err := p.Append(ctx, func(dst []byte, fresh bool) []byte {
		if fresh {
			p.last = 0
		}
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, number), p.last)
		p.last = number
		return append(dst, slices.Repeat([]byte{byte(number)}, padding)...)
	})
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil && !o.seen[number] {
		o.pending[number] = sent{p.writer.name, time.Now()}
	}
	return err
}

func (o *oracle) lead(ctx context.Context, k *Repairer) {
	reported := map[ID]int64{}
	k.SetUnread(func(id ID) (from, since int64) { return locked(o, func() int64 { return o.segments[id].read }), 0 })
	for ok := true; ok; ok = clock.Sleep(ctx, time.Second) {
		began := time.Now()
		states, err := k.Poll(ctx)
		if err != nil {
			continue
		}
		for _, s := range states {
			if !o.returns(s) && s.Length < reported[s.ID] && !s.Lost { // observe judges a loss
				o.r.Errorf("one Repairer's length shrank from %d: %+v", reported[s.ID], s)
			}
			reported[s.ID] = s.Length
		}
		_ = k.Drop(ctx, o.observe(k, began, states)...) // tried again after the next Poll
	}
}

// returns reports whether a segment that was dropped as Lost is open again, as it is once a longer copy has turned up.
// Only then may a segment be measured anew. The frames that were read must stay the same.
func (o *oracle) returns(s State) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.segments[s.ID]
	if c == nil || !c.givenUp || !c.dropped || s.Closed {
		return false
	}
	c.dropped, c.closedAt, c.length, c.counted = false, time.Time{}, c.read, c.read
	return true
}

// observe checks one Poll, and returns the segments that may be dropped.
func (o *oracle) observe(k *Repairer, began time.Time, states []State) (done []ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.current, o.states, o.polled = k, states, began
	covers := map[string]time.Time{} // by writer, where that is before began
	for _, s := range states {
		c := o.segments[s.ID]
		if c == nil {
			c = &consumed{}
			o.segments[s.ID] = c
		}
		o.check(s, c)
		if frames, ok := o.read(s, c.read, s.Length, c.frames); ok {
			for _, number := range frames[len(c.frames):] {
				o.seen[number] = true
				delete(o.pending, number)
			}
			c.read, c.frames = s.Length, frames
		}
		if c.read < s.Length {
			s.Covers = time.Time{} // the oracle cannot tell what is in it
		}
		if old, ok := covers[s.Writer]; !ok || s.Covers.Before(old) {
			covers[s.Writer] = s.Covers
		}
		if s.Closed && time.Since(c.closedAt) >= o.keep && (s.Lost && s.Away || o.replay(s, c)) {
			c.dropped, c.givenUp, done = true, c.givenUp || s.Lost, append(done, s.ID)
		}
	}
	for number, f := range o.pending {
		limit, ok := covers[f.writer]
		if !ok {
			limit = began
		}
		if f.acked.Before(limit) && !o.lost[f.writer] {
			o.r.Errorf("frame %d of %s was acknowledged at %v, and is not in a Poll that covers %v: %+v", number, f.writer, f.acked, limit,
				slices.DeleteFunc(slices.Clone(states), func(s State) bool { return s.Writer != f.writer }))
			delete(o.pending, number)
		}
	}
	return done
}

func (o *oracle) check(s State, c *consumed) {
	if s.Stuck || s.Away || s.Lost {
		o.flagged = append(o.flagged, s)
	}
	o.lost[s.Writer] = o.lost[s.Writer] || s.Lost
	switch {
	case s.Lost && !o.mayLose:
		o.r.Errorf("lost, though the copies cover the failures: %+v", s)
	case s.Lost && !s.Closed, s.Holed && !s.Lost, s.Stuck && s.Closed, s.Readable > s.Length:
		o.r.Errorf("contradictory: %+v", s)
	case s.Closed && !s.Lost && s.Length < c.length:
		o.r.Errorf("closed below the length %d that was reported: %+v", c.length, s)
	case s.Length > 0 && s.Counted != c.counted:
		o.r.Errorf("%d bytes were read before it returned: %+v", c.counted, s)
	case !c.closedAt.IsZero() && s.Length > c.length:
		o.r.Errorf("grew after it was closed at %d: %+v", c.length, s)
	}
	if c.length = max(c.length, s.Length); s.Closed && c.closedAt.IsZero() {
		c.closedAt = time.Now()
	}
}

// read adds to before the frames in [from, to), from any holder that runs.
func (o *oracle) read(s State, from, to int64, before []uint64) ([]uint64, bool) {
	if from >= to || o.opaque {
		return before, from == to
	}
holders:
	for _, holder := range s.Holders {
		p := o.r.machineOf(holder).running()
		if p == nil || p.id != holder {
			continue
		}
		// Reading through the node could wait for its disk, under the oracle's lock.
		c := p.holder.get(s.ID)
		if c == nil {
			continue
		}
		if _, synced := c.snapshot(); synced < to {
			continue
		}
		for _, err := range c.read(from, to) {
			if err != nil {
				continue holders
			}
		}
		frames, read := slices.Clone(before), p.Frames
		if s.Holed {
			read = p.FramesLeft
		}
		for payload, err := range read(s.ID, from, to) {
			if err != nil {
				continue holders
			}
			number, previous := binary.LittleEndian.Uint64(payload), binary.LittleEndian.Uint64(payload[8:])
			n := len(frames)
			afterHole := s.Holed && previous != 0 && !slices.Contains(frames, previous) && !slices.Contains(frames, number)
			if !afterHole && (n == 0 && previous != 0 || n > 0 && previous != frames[n-1]) {
				o.r.Errorf("in %s, frame %d should follow %d, and follows %v", s.ID, number, previous, frames[max(0, n-1):])
			}
			if slices.ContainsFunc(payload[16:], func(b byte) bool { return b != byte(number) }) {
				o.r.Errorf("in %s, frame %d has the wrong bytes", s.ID, number)
			}
			frames = append(frames, number)
		}
		return frames, true
	}
	return nil, false
}

// replay reads a closed segment again, as a shard's new owner would.
func (o *oracle) replay(s State, c *consumed) bool {
	frames, ok := o.read(s, 0, s.Length, nil)
	if ok && !s.Lost && !slices.Equal(frames, c.frames) {
		o.r.Errorf("%s held %v, and now holds %v", s.ID, c.frames, frames)
	}
	return ok
}

// account fails if a frame or a segment vanished without a Lost.
func (o *oracle) account() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for number, f := range o.pending {
		if !o.lost[f.writer] {
			o.r.Errorf("frame %d of %s was acknowledged, and never read", number, f.writer)
		}
	}
	for id, c := range o.segments {
		if c.length > 0 && !c.dropped {
			o.r.Errorf("segment %s vanished without a Drop", id)
		}
	}
	if len(o.seen) == 0 && !o.mayLose {
		o.r.Error("no frame was read")
	}
}
