package background

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Urgency orders the work that waits for a turn. The least goes first.
type Urgency int

// The window that is due sets the data age, and its merge waits for its shards.
const (
	Due       Urgency = iota // a shard that has yet to seal that window
	Merging                  // that window
	Ahead                    // a shard that has sealed it
	Searching                // the ring, for an operator
)

// Turns returns how many computations of an edge usually run at once. They leave a quarter of the cores to acknowledgements:
// a host or a control group pauses all threads of a machine that has no idle time (journal/no-burst.md).
func Turns() int { return max(cores*3/4, 1) }

// Hurry says whether the node is behind. While it is, every core has a turn for all work but searches:
// slower acknowledgements cost users less than old data, lost detail or refusals do.
func Hurry(on bool) {
	line.Lock()
	defer line.Unlock()
	line.hurried = on && enabled.Load()
	grant()
}

// TurnsNow is Turns, or more during a Hurry.
func TurnsNow() int {
	line.Lock()
	defer line.Unlock()
	return turnsFor(Ahead)
}

func turnsFor(u Urgency) int {
	if line.hurried && u < Searching {
		return cores
	}
	return Turns()
}

var line struct {
	sync.Mutex
	hurried bool
	held    int
	usage   Usage
	process time.Duration // its CPU time, when usage was last taken
	waiting []*Turn       // the most urgent first, and then in order of coming
}

// Usage is how long turns have been held, how much of that their threads had a core, and the CPU time of the whole process.
type Usage struct{ Held, OnCore, Process time.Duration }

// Used returns the usage since the last call. It stays zero where it is not known.
func Used() (u Usage) {
	line.Lock()
	defer line.Unlock()
	u, line.usage = line.usage, Usage{}
	if used := new(syscall.Rusage); enabled.Load() && syscall.Getrusage(syscall.RUSAGE_SELF, used) == nil {
		process := time.Duration(used.Utime.Nano() + used.Stime.Nano())
		u.Process, line.process = process-line.process, process
	}
	return u
}

// Turn is a claim on a core, for a function that Do runs. The zero value has none. Whoever has one must wait for no other work.
type Turn struct {
	urgency Urgency
	held    bool
	granted chan struct{}

	since  time.Time     // when its usage was last counted
	onCore time.Duration // the thread's, by then
}

// Take waits until all work that is at least as urgent has had a turn, or until ctx ends.
func (t *Turn) Take(ctx context.Context, u Urgency) {
	if !enabled.Load() {
		return
	}
	line.Lock()
	t.urgency = u
	at := slices.IndexFunc(line.waiting, func(other *Turn) bool { return other.urgency > u })
	if at < 0 {
		at = len(line.waiting)
	}
	t.granted = make(chan struct{})
	line.waiting = slices.Insert(line.waiting, at, t)
	t.give()
	line.Unlock()
	select {
	case <-t.granted:
		t.since = time.Now()
		t.onCore, _ = threadTime()
	case <-ctx.Done():
		t.Give()
	}
}

// Outranked reports whether more urgent work waits for t's turn. A long computation should then Take it again.
func (t *Turn) Outranked() bool {
	line.Lock()
	defer line.Unlock()
	if t.held && time.Since(t.since) > time.Second/10 {
		t.count()
	}
	return t.held && len(line.waiting) > 0 && line.waiting[0].urgency < t.urgency
}

// Give ends the turn, if t has it.
func (t *Turn) Give() {
	line.Lock()
	defer line.Unlock()
	line.waiting = slices.DeleteFunc(line.waiting, func(other *Turn) bool { return other == t })
	t.give()
}

func (t *Turn) count() {
	if onCore, ok := threadTime(); ok && !t.since.IsZero() {
		line.usage.Held += time.Since(t.since)
		line.usage.OnCore += onCore - t.onCore
		t.since, t.onCore = time.Now(), onCore
	}
}

func (t *Turn) give() {
	if t.held {
		t.count()
		t.held, t.since = false, time.Time{}
		line.held--
	}
	grant()
}

// grant gives the free turns to those who wait.
func grant() {
	for ; len(line.waiting) > 0 && line.held < turnsFor(line.waiting[0].urgency); line.waiting = line.waiting[1:] {
		line.held++
		line.waiting[0].held = true
		close(line.waiting[0].granted)
	}
}

// With is Do in a turn. It does not call fn if ctx ends first.
func With(ctx context.Context, u Urgency, fn func()) (err error) {
	Do(func() {
		var t Turn
		t.Take(ctx, u)
		defer t.Give()
		if err = ctx.Err(); err == nil {
			fn()
		}
	})
	return err
}
