package main

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// judgeFault prints the figures of a run whose first whole window began at some time, and returns the targets that it missed.
func (o *options) judgeFault(result checked, w *watcher, seconds []tally, first time.Time, maxAge time.Duration) error {
	var misses []error
	miss := func(missed bool, format string, args ...any) {
		if missed {
			misses = append(misses, fmt.Errorf(format, args...))
		}
	}
	for start := first; start.Before(seconds[len(seconds)-1].End); start = start.Add(o.Window) {
		var all tally
		var p99s []time.Duration
		for _, s := range seconds {
			if s.End.After(start) && !s.End.After(start.Add(o.Window)) {
				all.Spans, all.Unanswered, all.Behind = all.Spans+s.Spans, all.Unanswered+s.Unanswered, max(all.Behind, s.Behind)
				p99s = append(p99s, s.P99)
			}
		}
		slices.Sort(p99s)
		win, at := w.applied[start.Unix()], start.Format(time.TimeOnly)
		fmt.Printf("%s: %d spans/s; a second's p99 was %v, at worst %v; applied %.0f s after its start\n", at, all.Spans/int64(len(p99s)),
			p99s[len(p99s)/2].Round(time.Millisecond), slices.Max(p99s).Round(time.Millisecond), win.AppliedAt.Sub(start).Seconds())
		miss(all.Unanswered > 0 || all.Behind > 5*time.Second, "at %s the senders gave up %d requests, and fell %v behind", at, all.Unanswered, all.Behind.Round(time.Second))
		miss(win.Coarsened || len(win.Incomplete) > 0, "the window of %s is flagged: coarsened %v, incomplete %q", at, win.Coarsened, win.Incomplete)
	}
	age := max(result.WorstAge, w.lateAge)
	fmt.Printf("worst data age: %.1f s\n", age.Seconds())
	miss(!result.Passed, "the check failed")
	miss(age > maxAge, "data was over %v old", maxAge)
	return errors.Join(misses...)
}
