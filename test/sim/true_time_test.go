package sim

import (
	"context"
	"sync"
	"time"

	"tracefold/internal/base/clock"
)

// earlyWindows finds the windows that wrong clocks had a region seal before their true deadline.
// A window's applied_at shows that, until a test sets the center's clock wrong. From then on, this looks just before each deadline.
type earlyWindows struct {
	mu     sync.Mutex
	skewed bool
	starts map[time.Time]bool
}

func (o *oracle) deadlineOf(w window) time.Time { return w.Start.Add(o.w.cfg.Window + o.w.cfg.Grace) }

// watchDeadlines runs until ctx ends.
func (o *oracle) watchDeadlines(ctx context.Context) {
	cfg := o.w.cfg
	for clock.Sleep(ctx, time.Until(time.Now().Add(time.Millisecond-cfg.Grace).Truncate(cfg.Window).Add(cfg.Window+cfg.Grace-time.Millisecond))) {
		if o.centerWasSkewed() {
			windows, _ := o.windows()
			for _, w := range windows {
				o.appliedInTime(w)
			}
		}
	}
}

func (o *oracle) centerWasSkewed() bool {
	o.early.mu.Lock()
	defer o.early.mu.Unlock()
	o.early.skewed = o.early.skewed || o.w.center.skew.Load() != 0
	return o.early.skewed
}

// appliedInTime reports whether a window that has just been read was applied, and no sooner than its true deadline.
func (o *oracle) appliedInTime(w window) bool {
	if w.AppliedAt.IsZero() {
		return false
	}
	sooner := w.AppliedAt.Before(o.deadlineOf(w))
	if o.centerWasSkewed() {
		sooner = time.Now().Before(o.deadlineOf(w))
	}
	o.early.mu.Lock()
	defer o.early.mu.Unlock()
	if o.early.starts == nil {
		o.early.starts = map[time.Time]bool{}
	}
	o.early.starts[w.Start] = o.early.starts[w.Start] || sooner
	return !o.early.starts[w.Start]
}
