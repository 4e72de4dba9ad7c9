package query

import (
	"context"
	"fmt"
	"time"

	"tracefold/internal/model/stacks"
)

// ProfileQuery selects profiles. A zero field does not filter.
type ProfileQuery struct {
	Filter
	// Type is stacks.CPU or stacks.Wall. The default is CPU, or wall time if
	// nothing that is selected measures CPU.
	Type    string
	Version string
}

// Profile is the sum of some profiles.
type Profile struct {
	*stacks.Merger
	Type     string
	From, To time.Time // the outermost windows with profiles; zero if there are none
	// Versions is the nanoseconds of each version, whichever the query selects.
	Versions map[string]uint64
	Coverage
}

// Profile merges the profiles that q selects.
func (e *Engine) Profile(ctx context.Context, q ProfileQuery) (*Profile, error) {
	if q.Type != "" && q.Type != stacks.CPU && q.Type != stacks.Wall {
		return nil, fmt.Errorf("%w: the type must be %s or %s", ErrInvalid, stacks.CPU, stacks.Wall)
	}
	type byType map[string]*Profile
	begin := func() byType {
		of := func(t string) *Profile {
			return &Profile{Merger: stacks.NewMerger(), Type: t, Versions: map[string]uint64{}}
		}
		return byType{stacks.CPU: of(stacks.CPU), stacks.Wall: of(stacks.Wall)}
	}
	merged, coverage, err := Models(ctx, e, q.Filter, begin, func(merged byType, m Model) error {
		return m.Profiles(q.Service, func(service string, window time.Time, s *stacks.Series) {
			p := merged[s.Type]
			if p == nil || !m.Keep(window) || q.Type != "" && s.Type != q.Type {
				return
			}
			if p.Versions[s.Version] += s.Nanos; q.Version != "" && s.Version != q.Version {
				return
			}
			if p.Add(service, s); p.From.IsZero() {
				p.From = window
			}
			p.From, p.To = earliest(p.From, window), latest(p.To, window.Add(m.Summary().Window))
		})
	})
	if err != nil {
		return nil, err
	}
	p := merged[stacks.CPU]
	if q.Type == stacks.Wall || p.From.IsZero() && !merged[stacks.Wall].From.IsZero() {
		p = merged[stacks.Wall]
	}
	p.Coverage = coverage
	return p, nil
}
