package merge

import (
	"log/slog"
	"sync"
	"time"

	"tracefold/internal/base/clock"
)

// spent is where a node's time went while it merged a window's slots. The log of it shows which node held a commit up.
type spent struct {
	mu                sync.Mutex
	window            int64
	slots             int
	offered, encoded  time.Duration // the window's age when the last of each was done
	fetching, working time.Duration // summed over the slots, which overlap
}

// add notes one answer, which was asked for at began, and had its chunks at gathered.
func (s *spent) add(window int64, encoded bool, began, gathered time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if window != s.window {
		s.window, s.slots, s.offered, s.encoded, s.fetching, s.working = window, 0, 0, 0, 0, 0
	}
	s.fetching, s.working = s.fetching+gathered.Sub(began), s.working+time.Since(gathered)
	if encoded {
		s.encoded = clock.Age(window)
	} else {
		s.slots, s.offered = s.slots+1, clock.Age(window)
	}
}

// report logs the window once the region has gone on to the next.
func (s *spent) report(next int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots > 0 && s.window < next {
		slog.Info("Merged slots", "window", time.Unix(0, s.window).UTC(), "slots", s.slots, "offered_at_age", s.offered, "encoded_at_age", s.encoded,
			"fetching", s.fetching.Round(time.Millisecond), "working", s.working.Round(time.Millisecond))
		s.slots = 0
	}
}
