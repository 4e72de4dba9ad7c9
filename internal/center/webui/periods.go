package webui

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// period is every service's spans in one region and range. Adding that up reads
// whole files, and every open overview asks for the same, so it is cached.
type period struct {
	services []packed
	reported time.Duration
	length   time.Duration // of the range
}

// packed is a service's requests served, or its other spans. It keeps their histogram in about a tenth of its memory.
type packed struct {
	service   string
	served    bool
	sum       sums.Value // without Durations
	durations []byte
}

// newPeriods holds three for each of 32 regions. With 2,100 services, each is about 2 MB.
func newPeriods() *memo[*period] { return newMemo[*period](96, 4) }

func (s *server) period(ctx context.Context, r query.Region, from, to time.Time) (*period, error) {
	f := query.Filter{From: ledger.Floor(from, r.Window), To: delivered(r, to), Regions: []string{r.Name}}
	if !f.To.After(f.From) {
		return &period{}, nil
	}
	key, err := s.version(ctx, f)
	if err != nil {
		return nil, err
	}
	return s.periods.get(ctx, key, func() (*period, error) { return s.loadPeriod(ctx, r, f) })
}

func (s *server) loadPeriod(ctx context.Context, r query.Region, f query.Filter) (*period, error) {
	answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: f, By: query.ByService | query.ByServed, Unshared: true})
	if err != nil {
		return nil, err
	}
	p := &period{reported: reported(r, answer.Gaps, f.From, f.To), length: f.To.Sub(f.From)}
	var durations []byte
	for _, series := range answer.Series {
		v := series.Points[0].Value
		durations, v.Durations = v.Durations.Append(durations[:0]), nil
		p.services = append(p.services, packed{series.Service, served(series.Kind), v, slices.Clone(durations)})
	}
	return p, nil
}

// inEach calls fn for all regions at once.
func inEach[T any](ctx context.Context, regions []query.Region, fn func(context.Context, query.Region) (T, error)) ([]T, error) {
	results := make([]T, len(regions))
	g, ctx := errgroup.WithContext(ctx)
	for i, r := range regions {
		g.Go(func() (err error) {
			results[i], err = fn(ctx, r)
			return err
		})
	}
	return results, g.Wait()
}
