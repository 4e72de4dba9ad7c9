package clock

import (
	"log/slog"
	"time"
)

const (
	// Far is more than two right clocks seem to differ by, even if the reading of one was held up on its way.
	Far = 30 * time.Second
	// repeatWatch is how often a Watch says that a clock is still wrong.
	repeatWatch = 10 * time.Minute
)

// Watch logs while a clock is Far from another, and when it no longer is. It is for one goroutine.
type Watch struct{ logged time.Time }

// Compare takes how far the clock is ahead of the other now.
func (w *Watch) Compare(clock, other string, ahead time.Duration) {
	switch {
	case ahead.Abs() > Far && time.Since(w.logged) > repeatWatch:
		slog.Warn(clock+" is far from "+other+"; check the machines' time service", "ahead_by", ahead.Round(time.Second))
		w.logged = time.Now()
	case ahead.Abs() < Far/2 && !w.logged.IsZero():
		slog.Info(clock + " agrees with " + other + " again")
		w.logged = time.Time{}
	}
}
