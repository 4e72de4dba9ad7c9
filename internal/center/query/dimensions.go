package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// KindNames are the values of Filter.Kind, by span.Kind.
var KindNames = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}

// Served is the Filter.Kind of the requests served: server and consumer spans, but for nested ones.
const Served = "served"

// IsKind reports whether name is a value of Filter.Kind.
func IsKind(name string) bool { return name == Served || slices.Contains(KindNames, name) }

// TakesKind reports whether f takes spans of a kind, which may be requests served.
func (f *Filter) TakesKind(k span.Kind, served bool) bool {
	return f.Kind == "" || f.Kind == Served && served || int(k) < len(KindNames) && f.Kind == KindNames[k]
}

// DimensionKey returns an attribute's name if it is among some dimensions, or else the key of the one that it stands for, or else the name.
func DimensionKey(name string, dimensions []string) string {
	if name = strings.TrimSpace(name); slices.Contains(dimensions, name) {
		return name
	}
	return span.DimensionOf(name)
}

// Dimensions returns the keys that a query may filter and group by: the default
// ones, and the operators' own that the range or the last day has. They are sorted.
func (e *Engine) Dimensions(ctx context.Context, f Filter) ([]string, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) ([]string, error) {
		return s.dimensions(ctx, f.From, cmp.Or(f.To, end))
	})
}

func (s *selection) dimensions(ctx context.Context, from, to time.Time) ([]string, error) {
	keys := slices.Clone(sums.DefaultDimensions)
	for _, r := range s.view.Regions {
		recent := ledger.Floor(r.Next, time.Hour).Add(-24 * time.Hour)
		pieces := r.Pieces(recent, r.Next, 0)
		if from.Before(recent) {
			pieces = append(pieces, r.Pieces(ledger.Floor(clamp(from), time.Hour), clock.Earlier(ledger.Ceil(clamp(to), time.Hour), recent), 0)...)
		}
		for _, p := range pieces {
			x, err := s.engine.index(ctx, r.Name, p.Sums)
			if err != nil {
				return nil, err
			}
			keys = append(keys, x.Dimensions...)
		}
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return key == span.DimAdded || key == span.DimNested }), nil
}

// keys returns the dimensions that q filters or groups by.
func (q *SumsQuery) keys() []string {
	return slices.Concat(slices.Collect(maps.Keys(q.Dimensions)), slices.Collect(maps.Keys(q.MatchDimensions)), q.ByDimensions)
}

// CheckDimensions refuses a filter on a key that is no dimension.
func (e *Engine) CheckDimensions(ctx context.Context, f Filter) error {
	if f.Kind = ""; len(f.Dimensions) == 0 {
		return nil
	}
	_, err := run(ctx, e, f, func(ctx context.Context, s *selection) (any, error) {
		return nil, s.checkDimensions(ctx, &SumsQuery{Filter: f})
	})
	return err
}

// checkDimensions refuses a key that no row could have. To ignore it would give a wrong answer, and to match nothing would hide a typo.
func (s *selection) checkDimensions(ctx context.Context, q *SumsQuery) (err error) {
	known, what := sums.DefaultDimensions, "spans"
	unknown := func(key string) bool { return !slices.Contains(known, key) }
	switch {
	case q.calls() && q.Kind != "":
		return fmt.Errorf("%w: calls have no kind", ErrInvalid)
	case q.calls():
		known, what = slices.Concat(sums.EndDimensions, sums.CallDimensions), "calls"
		q.Dimensions = asDimensions(q.Dimensions, nil) // calls have no keys that operators added
	case slices.ContainsFunc(q.keys(), unknown):
		known, err = s.dimensions(ctx, q.From, cmp.Or(q.To, end))
	}
	keys := q.keys()
	if i := slices.IndexFunc(keys, unknown); i >= 0 && err == nil {
		return fmt.Errorf("%w: %.80q is not a dimension; %s have %s", ErrInvalid, keys[i], what, strings.Join(known, ", "))
	}
	return err
}

// filters returns the test of each dimension that q filters by.
func (q *SumsQuery) filters() map[string]func(value string) bool {
	filters := map[string]func(string) bool{}
	add := func(key string, takes func(string) bool) {
		other := filters[key]
		filters[key] = func(value string) bool { return takes(value) && (other == nil || other(value)) }
	}
	for key, takes := range q.MatchDimensions {
		add(key, takes)
	}
	for key, want := range q.Dimensions {
		texts := span.DimensionTexts(want)
		add(key, func(value string) bool { return slices.Contains(texts, value) })
	}
	return filters
}

// dimension returns the value of a key in a region's row, and whether that is known.
func (q *SumsQuery) dimension(region string, k sums.Key, key string) (value string, known bool) {
	switch {
	case !q.calls():
	case key == sums.CallerRegion:
		return cmp.Or(k.Dimensions.Value(key), region), true
	case !slices.Contains(sums.EndDimensions, key):
	case q.Table == sums.Calls:
		key = sums.AtCaller + key
	default:
		key = sums.AtCallee + key
	}
	value = k.Dimensions.Value(key)
	return value, value != "" || k.Marks&sums.Unknown == 0 && (q.calls() || sums.SplitBy(k.Dimensions.Value(span.DimAdded), key))
}

func (s *selection) unjudged(found *Series, step time.Duration) (runs []ledger.Range) {
	for _, sc := range s.scopes {
		from, to := clock.Later(sc.from, sc.First), clock.Earlier(sc.to, sc.Next)
		if step > 0 {
			from, to = found.Points[0].Start, pointEnd(sc.Region, found.Points[len(found.Points)-1].Start, step)
		}
		if found.Region == "" || found.Region == sc.Name {
			runs = append(runs, ledger.Range{Region: sc.Name, Start: from, End: to, State: ledger.Applied, Reason: mark.Unjudged.Reason()})
		}
	}
	return runs
}
