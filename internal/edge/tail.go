package edge

import (
	"iter"
	"sync"
	"time"

	"tracefold/internal/edge/position"
)

// tailWindows is for how many windows a node remembers its longest tail.
const tailWindows = 3

// tail measures how long after a window's end its spans still come, within the grace. An SDK's batches make that about five seconds.
// An outage that begins in that time costs the window some spans, though the window itself has ended.
type tail struct {
	mu      sync.Mutex
	longest time.Duration
	until   time.Time
}

// note takes the ends of some spans that came at a time.
func (t *tail) note(s position.Schedule, came int64, ends iter.Seq[int64]) {
	unsealed, oldest := s.Of(came-int64(s.Grace)), s.Of(came)
	if unsealed == oldest {
		return
	}
	for end := range ends {
		if end >= unsealed {
			oldest = min(oldest, end)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if late := time.Duration(came - s.End(s.Of(oldest))); late > 0 && (late >= t.longest || time.Now().After(t.until)) {
		t.longest, t.until = late, time.Now().Add(tailWindows*s.Window)
	}
}

func (t *tail) current() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Now().After(t.until) {
		return 0
	}
	return t.longest
}
