package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// Widened returns the marks on an answer about a region whose coarse runs, which are in order, are cut by a step or by any of some times.
func Widened(r *ledger.Region, runs []ledger.CoarseRun, step time.Duration, cuts ...time.Time) (marks []mark.Mark) {
	for _, run := range runs {
		add := func(start, end time.Time) {
			marks = append(marks, mark.Mark{Region: r.Name, Start: start.UTC(), End: end.UTC(), State: mark.Applied, Reason: mark.Widened.With(stepNames[run.Step])})
		}
		if step%run.Step != 0 {
			add(run.Start, run.End)
		}
		for _, t := range cuts {
			if start := ledger.Floor(t, run.Step); t.After(start) && t.After(run.Start) && t.Before(run.End) {
				add(start, start.Add(run.Step))
			}
		}
	}
	slices.SortFunc(marks, mark.Compare)
	return mark.Join(marks)
}

var stepNames = map[time.Duration]string{10 * time.Minute: "10 minutes", time.Hour: "1 hour", day: "1 day"}

// alignToDetails widens the selection to the periods of which profiles and counts by value are kept.
func (s *selection) alignToDetails() {
	for i := range s.scopes {
		sc := &s.scopes[i]
		sc.from, sc.to = sc.AlignDetails(sc.from, sc.to)
	}
}

// DetailCoverage returns what a profile, or counts by value, would lack. It reads no file.
func (e *Engine) DetailCoverage(ctx context.Context, f Filter) (Coverage, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (Coverage, error) {
		s.alignToDetails()
		return s.marks(about{details: true}), nil
	})
}

// KeepsValues reports whether counts by value outlive the models for such a question. Blocks keep them by service and kind of span.
func KeepsValues(f Filter, operation string) bool { return operation == "" && len(f.Dimensions) == 0 }

// readDetails is Models for profiles and counts by value. Where the models have expired, it calls addBlock with blocks of details.
func readDetails[T any](
	ctx context.Context, e *Engine, f Filter, begin func() T, add func(T, Model) error, addBlock func(T, context.Context, *selection, heldBy) error,
) (state T, coverage Coverage, err error) {
	state, err = run(ctx, e, f, func(ctx context.Context, s *selection) (_ T, err error) {
		s.alignToDetails()
		if coverage, err = s.marksByName(ctx, about{details: true}, ""); err == nil {
			err = s.admit(ctx)
		}
		state := begin()
		for _, sc := range s.scopes {
			// Models answer from the first period that has them all, as they tell windows apart.
			recent := sc
			if runs := sc.CoarseDetails(sc.from, sc.to); len(runs) > 0 {
				recent.from = runs[len(runs)-1].End
			}
			pieces := slices.Concat(sc.DetailPieces(sc.from, recent.from, valueStep(sc)), recent.modelPieces())
			for i := 0; i < len(pieces) && err == nil; i++ {
				if h := (heldBy{sc.Name, &pieces[i]}); h.piece.Record == nil {
					err = addBlock(state, ctx, s, h)
				} else {
					err = e.each(ctx, s, []heldBy{h}, func(m Model) error { return add(state, m) })
				}
			}
		}
		return state, err
	})
	return state, coverage, err
}

// ProfileScan selects the profiles of EachProfile.
type ProfileScan struct {
	Filter
	// MatchService, if set, is asked each time before a service's profiles are read.
	MatchService func(service string) bool
	// Without WithStacks, profiles may have only their totals, which is much quicker.
	WithStacks bool
}

// servicesIn returns the services to read of a model. An empty name stands for all.
func (q ProfileScan) servicesIn(m Model) (names []string, _ error) {
	if q.MatchService == nil || q.Service != "" && q.MatchService(q.Service) {
		return []string{q.Service}, nil
	} else if q.Service != "" {
		return nil, nil
	}
	names, err := m.ProfiledServices()
	for i, stored := range names {
		names[i] = redact.Name.Redact(stored) // which stands for all that are shown so
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !q.MatchService(name) }), err
}

// EachProfile calls add with profiles that add up to those that q selects, each of one window or of a longer period.
// The answer may start again from nothing, so add's state comes from begin.
func EachProfile[T any](ctx context.Context, e *Engine, q ProfileScan, begin func() T, add func(state T, region string, p sums.Profile)) (T, Coverage, error) {
	return readDetails(ctx, e, q.Filter, begin, func(state T, m Model) error {
		read := m.ProfileTotals
		if q.WithStacks {
			read = m.Profiles
		}
		names, err := q.servicesIn(m)
		for i := 0; i < len(names) && err == nil; i++ {
			err = cmp.Or(read(names[i], func(service string, window time.Time, s *stacks.Series) {
				if m.Keep(window) {
					add(state, m.Region, sums.Profile{Service: service, From: window, To: window.Add(m.Summary().Window), Series: s})
				}
			}), ctx.Err())
		}
		return err
	}, func(state T, ctx context.Context, _ *selection, h heldBy) error {
		rows := &scanner{Engine: e, region: h.region, table: sums.Profiles, service: q.Service}
		return rows.blocks(ctx, h.piece, func(_ *sums.Index, service string, rows []byte) error {
			if q.MatchService != nil && !q.MatchService(service) {
				return nil
			}
			sum := sums.ProfileSum{}
			err := sum.AddRows(service, rows, e.dropped(h.region))
			for _, p := range sum.Finish() {
				add(state, h.region, p)
			}
			return err
		})
	})
}

// valueStep returns the longest periods that still give a chart of a range enough points.
func valueStep(sc scope) time.Duration {
	return StoredStep(clock.Earlier(sc.to, sc.Next).Sub(sc.from) / 240)
}

// StoredStep returns the step of blocks that a chart's steps should be multiples of, if they must be at least so long.
func StoredStep(least time.Duration) time.Duration {
	switch {
	case least > 8*time.Hour:
		return day
	case least > 10*time.Minute:
		return time.Hour
	case least > time.Minute:
		return 10 * time.Minute
	}
	return PerWindow
}

// addBlock adds the counts in a block of details. It cannot tell nested spans from requests, which doubtCutRequests then notices.
func (c *valueCounter) addBlock(ctx context.Context, s *selection, h heldBy) error {
	found, dropped := ModelValues{Region: h.region, Start: h.piece.From, Values: map[string]ValueCount{}, Exact: true}, c.dropped(h.region)
	_, hidden := dropped[strings.TrimPrefix(c.key, span.ScopePrefix)]
	var all, withKey ValueCount
	add := func(r *sums.Row) {
		key, role, text := sums.ValueOf(r.Name)
		if role == sums.WithKey && !c.keys[string(key)] {
			c.keys[string(key)] = true
		}
		if role != sums.AllSpans && string(key) != c.key {
			return
		}
		v := r.Value(false)
		if v.Count > 0 && !c.TakesKind(r.Kind, r.Kind.Serves()) {
			return
		}
		weighted, failures := float64(v.Count)*r.Key().Dimensions.Weight(), failed(r.Status)
		n := ValueCount{v.Count, v.Count * uint64(failures), weighted, weighted * float64(failures), role == sums.WithUnknown}
		switch found.Exact = found.Exact && !v.MayBeLow; {
		case role == sums.AllSpans:
			all = all.plus(n, 1)
		case role == sums.WithKey:
			withKey = withKey.plus(n, 1)
		case hidden:
			n.Opaque, text = true, []byte(values.Text(span.NewOpaquePair(c.key, span.TypeString)))
			fallthrough
		default:
			found.Values[string(text)] = found.Values[string(text)].plus(n, 1)
		}
	}
	rows := &scanner{Engine: c.Engine, region: h.region, table: sums.Values, service: c.Service}
	if err := rows.scan(ctx, h.piece, func(string) func(*sums.Row) { return add }); err != nil || c.key == "" || all.Spans == 0 && found.Exact {
		return err
	}
	found.Absent = all.plus(withKey, -1)
	c.found = append(c.found, found)
	return s.take(int64(len(found.Values)+1) * valueCountBytes)
}
