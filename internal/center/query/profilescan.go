package query

import (
	"context"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/model/stacks"
)

// DetailCoverage returns what a profile would lack. It reads no file.
func (e *Engine) DetailCoverage(ctx context.Context, f Filter) (Coverage, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (Coverage, error) { return s.coverage(true), nil })
}

// ProfileScan selects the profiles of EachProfile.
type ProfileScan struct {
	Filter
	// MatchService, if set, says which services' profiles to pass on.
	MatchService func(service string) bool
	// Without WithStacks, profiles may have only their totals, which is much quicker.
	WithStacks bool
}

// EachProfile calls add with profiles that add up to those that q selects, each of one window.
// The answer may start again from nothing, so add's state comes from begin.
func EachProfile[T any](ctx context.Context, e *Engine, q ProfileScan, begin func() T, add func(state T, region string, p sums.Profile)) (T, Coverage, error) {
	return Models(ctx, e, q.Filter, begin, func(state T, m Model) error {
		read := m.ProfileTotals
		if q.WithStacks {
			read = m.Profiles
		}
		return read(q.Service, func(service string, window time.Time, s *stacks.Series) {
			if m.Keep(window) && (q.MatchService == nil || q.MatchService(service)) {
				add(state, m.Region, sums.Profile{Service: service, From: window, To: window.Add(m.Summary().Window), Series: s})
			}
		})
	})
}
