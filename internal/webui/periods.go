package webui

import (
	"context"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tracefold/internal/codec"
	"tracefold/internal/ledger"
	"tracefold/internal/model/hist"
	"tracefold/internal/query"
	"tracefold/internal/sums"
)

// period is every service's spans in one region and range. Adding that up reads
// whole files, and every open overview asks for the same, so it is cached.
type period struct {
	services []packed
	reported time.Duration
}

// packed is a service's spans of one kind. It keeps their histogram in about a tenth of its memory.
type packed struct {
	service   string
	served    bool
	sum       sums.Value // without Durations
	durations []byte
}

// value returns the spans, in the memory of buf.
func (p *packed) value(buf hist.Histogram) sums.Value {
	v := p.sum
	v.Durations = hist.Read(codec.NewReader(p.durations), buf)
	return v
}

const (
	cachedPeriods = 96 // about 2 MB each, with 2,100 services
	periodsAtOnce = 4
)

type periodCache struct {
	loads   singleflight.Group
	turns   chan struct{}
	entries *lru.Cache[string, *period]
}

func newPeriodCache() *periodCache {
	entries, _ := lru.New[string, *period](cachedPeriods) // the size is positive
	return &periodCache{entries: entries, turns: make(chan struct{}, periodsAtOnce)}
}

func (s *server) period(ctx context.Context, r query.Region, from, to time.Time) (*period, error) {
	from, to = ledger.Floor(from, r.Window), ledger.Ceil(to, r.Window)
	if to.After(r.Next) {
		to = r.Next
	}
	if !to.After(from) {
		return &period{}, nil
	}
	f := query.Filter{From: from, To: to, Regions: []string{r.Name}}
	coverage, err := s.engine.Coverage(ctx, f)
	if err != nil {
		return nil, err
	}
	// The sums change only with a delivery, which may hold late spans, or with a new gap.
	key := fmt.Sprint(r.Name, from.UnixNano(), to.UnixNano(), r.Epoch, r.Next.UnixNano(), coverage.Gaps)
	c := s.periods
	if p, ok := c.entries.Get(key); ok {
		return p, nil
	}
	for {
		v, err, shared := c.loads.Do(key, func() (any, error) {
			p, err := s.loadPeriod(ctx, r, f)
			if err == nil {
				c.entries.Add(key, p)
			}
			return p, err
		})
		// Whoever began the load may have left the page.
		if !shared || ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			return v.(*period), err
		}
	}
}

func (s *server) loadPeriod(ctx context.Context, r query.Region, f query.Filter) (*period, error) {
	select {
	case s.periods.turns <- struct{}{}:
		defer func() { <-s.periods.turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: f, By: query.ByService | query.ByKind})
	if err != nil {
		return nil, err
	}
	p := &period{reported: reported(r, answer.Gaps, f.From, f.To)}
	for _, series := range answer.Series {
		v := series.Points[0].Value
		durations := v.Durations.Append(nil)
		v.Durations = nil
		p.services = append(p.services, packed{series.Service, served(series.Kind), v, durations})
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
