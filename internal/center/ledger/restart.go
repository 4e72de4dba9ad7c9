package ledger

import (
	"slices"
	"time"

	"tracefold/internal/span"
)

// Restarted reports whether the region restarted between two windows.
func (r *Region) Restarted(a, b time.Time) bool {
	return slices.ContainsFunc(r.Restarts, func(t time.Time) bool { return a.Before(t) != b.Before(t) })
}

// Apart reports whether the model that was sealed for one window adds nothing to another,
// as the region restarted in between, and its spans there might be counted twice.
func (r *Region) Apart(sealed, window time.Time) bool {
	if !r.Restarted(sealed, window) {
		return false
	}
	return sealed.Before(window) || r.Restarted(sealed, r.firstFor(window))
}

// Alike reports whether the same models are Apart from two windows.
func (r *Region) Alike(a, b time.Time) bool {
	if !slices.ContainsFunc(r.Restarts, func(t time.Time) bool { return t.After(a) || t.After(b) }) {
		return true
	}
	return !r.Restarted(a, b) && !r.Restarted(r.firstFor(a), r.firstFor(b))
}

// firstFor returns the window of the first model that adds to a window, or that window itself if that is later.
func (r *Region) firstFor(window time.Time) time.Time {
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
