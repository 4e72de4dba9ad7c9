package ledger

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/span"
)

// When a region is restored or rebuilt, the ledger records a restart. A model from after it may replay
// data that one from before it has (see writers.go). A model has no ids, so the center cannot take the
// duplicates out. Instead, only one side adds to each window: the earlier one if the window lies
// before the restart, and the later one otherwise. That holds only between models that may have the same data.

// began returns Pulse.Began and Pulse.BeganIn, given a heartbeat. They show a rebuild before the region's first delivery.
func (l *Ledger) began(ctx context.Context, region string, status link.Status) (time.Time, string, error) {
	if r := l.Cached().Region(region); r != nil && r.Epoch > 0 {
		return time.Time{}, "", nil
	}
	r, err := l.region(ctx, region)
	if err != nil || r.Heartbeat == nil || r.Heartbeat.Began.IsZero() {
		return status.OpenWindow, status.History, err
	}
	return r.Heartbeat.Began, r.Heartbeat.BeganIn, nil
}

// showsRebuild reports whether the region had run before it began the chain whose first window starts at a time.
func (p *Heartbeat) showsRebuild(first time.Time) bool {
	return p != nil && !p.Began.IsZero() && (p.Began.Before(first) || p.BeganIn != "" && p.Status.History != "" && p.Status.History != p.BeganIn)
}

// ReplayedAcross reports whether the region restarted between two windows, and may then have replayed data.
func (r *Region) ReplayedAcross(a, b time.Time) bool {
	from, to := clock.Earlier(a, b), clock.Later(a, b)
	return r.Restarted(a, b) && (r.restartedBlindly(from, to) || slices.ContainsFunc(r.replaying, func(rec *Record) bool { return rec.Start.After(from) && !rec.Oldest.After(to) }))
}

// Restarted reports whether the region restarted between two windows.
func (r *Region) Restarted(a, b time.Time) bool {
	return slices.ContainsFunc(r.Restarts, func(t time.Time) bool { return a.Before(t) != b.Before(t) })
}

// Adds reports whether a model's data for a window counts.
func (r *Region) Adds(rec *Record, window time.Time) bool {
	if rec.second() {
		return !r.Replaced(rec)
	}
	return !r.Apart(rec.Start, window)
}

// Apart reports whether the model that was applied for one window adds nothing to another, as its spans there might count twice.
func (r *Region) Apart(sealed, window time.Time) bool {
	restarted := r.Restarted(sealed, window)
	switch {
	case r.gaveWay(sealed):
		return true
	case restarted && sealed.Before(window):
		return r.restartedBlindly(sealed, window) || r.replayedInto(window, sealed)
	case !restarted && len(r.seconds)+len(r.foldedSeconds) == 0:
		return false
	}
	rec := r.Record(sealed)
	if rec != nil && rec.Fresh {
		return false
	}
	return restarted && r.Restarted(sealed, r.firstFor(window)) && r.mayRepeat(rec, window) ||
		slices.ContainsFunc(r.seconds, func(rec *Record) bool { return !rec.With.After(sealed) && rec.has(window) }) ||
		r.inPast(pastSeconded, window)
}

// mayRepeat reports whether any of the models whose data rec may replay has some for a window.
func (r *Region) mayRepeat(rec *Record, window time.Time) bool {
	if rec == nil || rec.ReplaysFrom.IsZero() {
		return true
	}
	replayed := r.Records[firstAfter(r.Records, rec.ReplaysFrom):firstAfter(r.Records, rec.Start)]
	return slices.ContainsFunc(replayed, func(old *Record) bool { return old.has(window) }) ||
		rec.ReplaysFrom.Before(r.Horizon.Deleted) && r.inPast(pastCounted, window)
}

// restartedBlindly reports whether a restart in (from, to] was one of a release that did not name its writers.
func (r *Region) restartedBlindly(from, to time.Time) bool {
	return slices.ContainsFunc(r.Restarts, func(t time.Time) bool {
		return t.After(from) && !t.After(to) && (r.WritersFrom.IsZero() || t.Before(r.WritersFrom))
	})
}

// mayReplaceEarlySpans reports whether a model may replay data for a window that one from before a restart can have early spans for.
// It holds for all that have ReplaysFrom, since Alike needs those too.
func (r *Region) mayReplaceEarlySpans(rec *Record) bool {
	return !rec.ReplaysFrom.IsZero() || !rec.Fresh && !r.WritersFrom.IsZero() && slices.ContainsFunc(r.Restarts, func(t time.Time) bool {
		for range rec.Shares(t, t.Add(span.MaxEarly+2*rec.Length)) {
			return !t.Before(r.WritersFrom) && !t.After(rec.Start)
		}
		return false
	})
}

// replayedInto reports whether a model that may replay data adds to a window, from across a restart that followed sealed.
func (r *Region) replayedInto(window, sealed time.Time) bool {
	return slices.ContainsFunc(r.replaying, func(rec *Record) bool {
		return rec.Start.After(sealed) && !sealed.Before(rec.ReplaysFrom) &&
			r.Restarted(sealed, rec.Start) && rec.has(window) && !r.Apart(rec.Start, window)
	})
}

// Alike reports whether the same models are Apart from two windows.
func (r *Region) Alike(a, b time.Time) bool {
	inOnlyOne := func(rec *Record) bool { return rec.has(a) != rec.has(b) }
	differs := func(rec *Record) bool { return inOnlyOne(rec) || rec.has(a) && r.Adds(rec, a) != r.Adds(rec, b) }
	if slices.ContainsFunc(r.replaying, differs) || slices.ContainsFunc(r.seconds, inOnlyOne) {
		return false
	}
	if !slices.ContainsFunc(r.Restarts, func(t time.Time) bool { return t.After(a) || t.After(b) }) {
		return true
	}
	return !r.Restarted(a, b) && !r.Restarted(r.firstFor(a), r.firstFor(b))
}

// firstFor returns the window of the first model that adds to a window, or that window itself if that is later.
func (r *Region) firstFor(window time.Time) time.Time {
	if r.inPast(pastCounted, window) {
		return window
	}
	window, end := r.Align(window, window.Add(1))
	for _, rec := range r.Records[firstAfter(r.Records, window.Add(-span.MaxEarly-2*r.Length)):] {
		for range rec.Shares(window, end) {
			if !rec.Start.Before(window) {
				return rec.Start
			}
			if !r.Restarted(rec.Start, window) {
				return window
			}
		}
	}
	return window
}
