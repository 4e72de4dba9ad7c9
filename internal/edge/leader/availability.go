package leader

import (
	"math"
	"slices"
	"sync"
	"time"

	"tracefold/internal/edge/position"
)

const (
	// ProbeEvery is how often an idle node must show that it can store data.
	ProbeEvery = time.Second
	// keepRuns is enough for the time between two cuts, as nodes stop accepting after Silence.
	keepRuns = int(Silence/position.LongestPause) + 2

	// leastPatience is less than any sender should wait. A probe that is as quick always counts.
	leastPatience = ProbeEvery / 4

	// A clock that moves by more than leastJump at once is believed only after believeAfter.
	// The region may make no cut meanwhile, so that is less than Silence.
	leastJump    = 2 * time.Second
	believeAfter = 10 * time.Second
	neverJumped  = time.Duration(math.MaxInt64)
)

// Testimony is what a node can show of the time, and of the region's accepting data.
type Testimony struct {
	Clock int64 `json:"clock"` // Unix nanoseconds
	// Steady is the time since the clock last jumped. It is 0 while a jump is not believed.
	Steady time.Duration `json:"steady"`
	Stored []Uptime      `json:"stored,omitempty"`
	// Kept is what the node stored in an earlier run and no cut had recorded, in the region's time.
	Kept []position.Period `json:"kept,omitempty"`
	// Patience is how long the node's senders wait, while they keep giving up. Otherwise it is 0.
	Patience time.Duration `json:"patience,omitempty"`
	// Unanswered is then how long ago the first of those senders came.
	Unanswered time.Duration `json:"unanswered,omitempty"`
	// Sure is the time since the node acknowledged a request, or completed a probe that senders are known to wait for. It is 0 if it never has.
	Sure time.Duration `json:"sure,omitempty"`
}

// Uptime is a time in which appends kept completing, each on two nodes. Its ends are ages.
type Uptime struct {
	First time.Duration `json:"first"`
	Last  time.Duration `json:"last"`
}

// AvailabilityLog keeps one node's evidence, so that it outlasts any leader. It is safe for concurrent use.
type AvailabilityLog struct {
	wall  func() time.Time
	began time.Time

	mu   sync.Mutex
	runs [][2]time.Time // of appends: the first and the last
	// gaveUp is the senders that left unanswered since the node last acknowledged a request, and elsewhere what the leader last said of all nodes' senders.
	gaveUp, elsewhere impatience
	sure              time.Time // see Testimony.Sure
	// origin is what the wall clock says of began, as far as that is believed.
	origin       int64
	left, jumped time.Time // when the clock left the origin, and when it last did so for good
	ahead        bool      // which way that was
}

// NewAvailabilityLog returns the log of a node with that wall clock.
func NewAvailabilityLog(wall func() time.Time) *AvailabilityLog {
	return &AvailabilityLog{wall: wall, began: time.Now(), origin: wall().UnixNano()}
}

// impatience says that senders wait only so long for an answer.
type impatience struct {
	patience           time.Duration
	first, last, until time.Time
	came               time.Time // the first of them
}

// current returns the patience, or 0 if it no longer holds.
func (i impatience) current() time.Duration {
	if time.Now().Before(i.until) {
		return i.patience
	}
	return 0
}

// shorter returns the lesser of two patiences, of which 0 is none.
func shorter(a, b time.Duration) time.Duration {
	return time.Duration(position.Tighter(int64(a), int64(b)))
}

// GaveUp notes that a sender has stopped waiting for its append.
// Senders are taken to go on doing so for as long again as they have already, so one that leaves once changes nothing.
func (w *AvailabilityLog) GaveUp(waited time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, g := time.Now(), &w.gaveUp
	if now.Sub(g.last) > Silence {
		g.first, g.came = now, now.Add(-waited)
	}
	g.patience, g.last, g.until = max(waited, leastPatience), now, now.Add(min(now.Sub(g.first), Silence))
}

// Hear takes what the leader knows of the region's senders.
func (w *AvailabilityLog) Hear(p Poll) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.elsewhere = impatience{patience: p.Patience, until: time.Now().Add(2 * position.Every)}
}

// Probed notes that an empty append has just completed. It stands in for a sender's, so it shows nothing if senders would not have waited so long.
func (w *AvailabilityLog) Probed(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	patience := shorter(w.gaveUp.current(), w.elsewhere.current())
	if patience == 0 || took <= patience {
		w.completed()
	}
	if took <= max(patience, leastPatience) {
		w.sure = time.Now()
	}
}

// Stored notes that a sender's append has just completed.
func (w *AvailabilityLog) Stored() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gaveUp, w.sure = impatience{}, time.Now()
	w.completed()
}

// completed extends the last run to now. After a pause it vouches for nothing earlier.
func (w *AvailabilityLog) completed() {
	if now, n := time.Now(), len(w.runs); n > 0 && now.Sub(w.runs[n-1][1]) <= position.LongestPause {
		w.runs[n-1][1] = now
	} else {
		w.runs = append(slices.Delete(w.runs, 0, max(n+1-keepRuns, 0)), [2]time.Time{now, now})
	}
}

// Idle returns the time since an append last completed, which is long if none has.
func (w *AvailabilityLog) Idle() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.runs) == 0 {
		return math.MaxInt64
	}
	return time.Since(w.runs[len(w.runs)-1][1])
}

// MayHaveSlept reports whether the wall clock has just jumped ahead. The monotonic clock does not count a sleep,
// so until a log position records the jump, the node cannot tell the region's time.
func (w *AvailabilityLog) MayHaveSlept() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	gained := time.Duration(w.wall().UnixNano()-w.origin) - time.Since(w.began)
	return gained > leastJump || w.ahead && time.Since(w.jumped) < Silence
}

// Testify returns what the node can show now.
func (w *AvailabilityLog) Testify() Testimony {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, t := time.Now(), Testimony{Clock: w.wall().UnixNano(), Steady: neverJumped, Patience: w.gaveUp.current()}
	switch origin := t.Clock - int64(now.Sub(w.began)); {
	case time.Duration(origin-w.origin).Abs() <= leastJump:
		w.origin, w.left = origin, time.Time{}
	case w.left.IsZero():
		w.left = now
	case now.Sub(w.left) >= believeAfter:
		w.origin, w.left, w.jumped, w.ahead = origin, time.Time{}, w.left, origin > w.origin
	}
	if !w.left.IsZero() {
		t.Steady = 0
	} else if !w.jumped.IsZero() {
		t.Steady = now.Sub(w.jumped)
	}
	if t.Patience > 0 {
		t.Unanswered = now.Sub(w.gaveUp.came)
	}
	if !w.sure.IsZero() {
		t.Sure = max(now.Sub(w.sure), 1)
	}
	for _, run := range w.runs {
		t.Stored = append(t.Stored, Uptime{now.Sub(run[0]), now.Sub(run[1])})
	}
	return t
}
