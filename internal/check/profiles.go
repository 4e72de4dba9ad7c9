package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/load/sent"
)

// checkProfiles compares each service's totals in a window.
func (c *checker) checkProfiles(ctx context.Context, start int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for service, want := range c.want.windows[start].profiles {
		group.Go(func() error {
			samples, nanos, err := c.profileTotals(ctx, start, service)
			if err != nil {
				return err
			}
			compare := func(unit string, got, least, most int64, unknown bool) {
				if !unknown {
					c.judge(Profiles, least <= got && got <= most, "%s: the profile of %s has %d %s, but %d were acknowledged and %d more may count",
						c.place(start), service, got, unit, least, most-least)
				}
			}
			compare("samples", samples, want.least.samples, want.most.samples, want.most.samplesUnknown)
			compare("nanoseconds", nanos, want.least.nanos, want.most.nanos, want.most.nanosUnknown)
			return nil
		})
	}
	return group.Wait()
}

func (c *checker) profileTotals(ctx context.Context, start int64, service string) (samples, nanos int64, err error) {
	query := between(start, start+c.want.length)
	query.Set("service", service)
	body, err := c.get(ctx, "profile", query)
	if errors.Is(err, errNotFound) {
		return 0, 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	p, err := profile.ParseData(body)
	if err != nil {
		return 0, 0, fmt.Errorf("the profile of %s in %s: %w", service, c.place(start), err)
	}
	samples, nanos = sent.Totals(p)
	return max(samples, 0), max(nanos, 0), nil
}
