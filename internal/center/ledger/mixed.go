package ledger

import (
	"context"
	"maps"
	"time"

	"tracefold/internal/center/sums"
)

// An earlier release's rows do not say by which added keys they were split, so the keys of their file stand for that.
// Its roll-up is mixed if it has windows with other keys than its own. Only the windows' own sums then tell the rows apart.

// Mixed reports whether a roll-up of sums is mixed.
func (r *Region) Mixed(u *Rollup, index func(File) (*sums.Index, error)) (bool, error) {
	whole, err := index(u.Sums)
	if err != nil || whole.Implied() == "" {
		return false, err
	}
	for _, p := range r.Pieces(u.Start, u.end(), 1) {
		if p.Record.Start.Before(u.Through) {
			if x, err := index(p.Sums); err != nil || x.Implied() != whole.Implied() {
				return true, err
			}
		}
	}
	return false, nil
}

// Without returns r without some of the roll-ups that its Pieces of a range would have, so that others or windows take their place.
func (r *Region) Without(from, to time.Time, step time.Duration, unwanted func(*Rollup) (bool, error)) (*Region, error) {
	rest := *r
	rest.rollups = maps.Clone(r.rollups)
	for before := -1; len(rest.rollups) != before; {
		before = len(rest.rollups)
		for _, u := range rest.cover(from, to, step, false) {
			if is, err := unwanted(u); err != nil {
				return nil, err
			} else if is {
				delete(rest.rollups, u.id())
			}
		}
	}
	return &rest, nil
}

// unmixed returns r without the mixed roll-ups that u would be made of. One that cannot be judged counts as mixed.
func (l *Ledger) unmixed(ctx context.Context, r *Region, u *Rollup) *Region {
	index := func(f File) (*sums.Index, error) {
		b, err := l.reader(ctx, f)(0, int64(f.IndexBytes))
		if err != nil {
			return nil, err
		}
		return sums.ReadIndex(b)
	}
	r, _ = r.Without(u.Start, u.end(), 0, func(part *Rollup) (bool, error) {
		mixed, err := r.Mixed(part, index)
		return mixed || err != nil, nil
	})
	return r
}
