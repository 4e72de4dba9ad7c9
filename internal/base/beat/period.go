package beat

import (
	"sync"
	"time"
)

// Much of a beat's cost does not depend on how many requests it has, so a longer period saves CPU. The period
// grows only while that gathers more requests, and while they are answered in good time (journal/beat.md).
const (
	// Period is the least time from one beat to the next.
	Period = 15 * time.Millisecond
	// LongestPeriod is the most.
	LongestPeriod = 25 * time.Millisecond
	answerWithin  = 45 * time.Millisecond

	// The period changes by a small step on each beat, and shrinks by a large one if a beat is answered late.
	// So at most one beat in 100 is late, unless the period is at its shortest.
	smallStep = 50 * time.Microsecond
	largeStep = 100 * smallStep
)

// Tuner chooses the time from one beat to the next. The zero value is ready.
type Tuner struct {
	mu    sync.Mutex
	extra time.Duration // beyond Period
}

// cycle is the time that leads up to one beat.
type cycle struct {
	tuner  *Tuner
	began  time.Time
	period time.Duration
}

func (t *Tuner) change(by time.Duration) (period time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.extra = min(max(t.extra+by, 0), LongestPeriod-Period)
	return Period + t.extra
}

// Begin starts a cycle, and returns the run of its beat.
func (t *Tuner) Begin() *Run { return &Run{cycle: cycle{t, time.Now(), t.change(0)}} }

// End takes whether anything came in the last part of a cycle. If not, there are few senders or they wait for their answers, and waiting only slows them.
func (t *Tuner) End(gathered bool) {
	if gathered {
		t.change(smallStep)
	} else {
		t.change(-smallStep)
	}
}

// scale lengthens a time that suits the least period in proportion to this one.
func (c cycle) scale(d time.Duration) time.Duration { return d * max(c.period, Period) / Period }

// Period returns the time from the beat before this run's to its own, or 0 if it has none.
func (c cycle) Period() time.Duration { return c.period }

// Answered says that the requests of a beat's run can now be answered.
func (c cycle) Answered() {
	if c.tuner != nil && time.Since(c.began) > answerWithin {
		c.tuner.change(-largeStep)
	}
}
