package check

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/google/pprof/profile"

	"tracefold/internal/tools/load/sent"
)

// sampledProfiles is how many services of a window are fetched as pprof, which costs the center far more than their totals.
const sampledProfiles = 16

type profileTotal struct {
	Service string `json:"service"`
	Type    string `json:"type"`
	Samples int64  `json:"samples"`
	Nanos   int64  `json:"nanos"`
}

// checkProfiles compares each service's totals in a window, and the sums of the stacks of a few.
func (c *checker) checkProfiles(ctx context.Context, start int64) error {
	if c.sumsOnly(start) {
		return nil
	}
	var answer struct{ Profiles []profileTotal }
	if err := c.getJSON(ctx, "profiles", between(start, start+c.want.length), &answer); err != nil {
		return err
	}
	want, got := c.want.windows[start].profiles, map[string]profileTotal{}
	for _, t := range answer.Profiles {
		if _, both := got[t.Service]; !both || t.Type == "cpu" {
			got[t.Service] = t
		}
		if want[t.Service] == nil && !c.OtherSenders {
			c.compareProfile(start, t, &profileCell{})
		}
	}
	services := slices.Collect(maps.Keys(want))
	rand.Shuffle(len(services), func(i, j int) { services[i], services[j] = services[j], services[i] })
	for i, service := range services {
		c.compareProfile(start, profileTotal{service, "", got[service].Samples, got[service].Nanos}, want[service])
		if i < sampledProfiles {
			samples, nanos, err := c.profileTotals(ctx, start, service)
			if err != nil {
				return err
			}
			c.compareProfile(start, profileTotal{service, "", samples, nanos}, want[service])
		}
	}
	return nil
}

func (c *checker) compareProfile(start int64, got profileTotal, want *profileCell) {
	compare := func(unit string, n, least, most int64, unknown bool) {
		if !unknown {
			c.judge(Profiles, least <= n && n <= most, "%s: the profile of %s has %d %s, but %d were acknowledged and %d more may count",
				c.place(start), got.Service, n, unit, least, most-least)
		}
	}
	compare("samples", got.Samples, want.least.samples, want.most.samples, want.most.samplesUnknown)
	compare("nanoseconds", got.Nanos, want.least.nanos, want.most.nanos, want.most.nanosUnknown)
}

func (c *checker) profileTotals(ctx context.Context, start int64, service string) (samples, nanos int64, err error) {
	query := between(start, start+c.want.length)
	query.Set("service", service)
	body, err := c.get(ctx, "profile", query)
	if statusOf(err) == http.StatusNotFound {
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
