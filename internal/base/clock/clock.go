// Package clock has what package time lacks: a sleep that a context ends, and the min and max of times.
package clock

import (
	"context"
	"time"
)

// Sleep waits for d or until ctx ends, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // a timer that is already due can crash Go 1.26's race detector inside synctest
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Earlier returns the earlier of two times, or a if they are equal.
func Earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Later returns the later of two times, or a if they are equal.
func Later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Age returns the time since a moment in Unix nanoseconds, rounded for a log.
func Age(since int64) time.Duration { return time.Since(time.Unix(0, since)).Round(time.Millisecond) }
