package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/model/stacks"
)

// ProfileTotal is a row of /profiles.
type ProfileTotal struct {
	Region   string `json:"region"`
	Service  string `json:"service"`
	Type     string `json:"type"`
	Profiles uint64 `json:"profiles"`
	Samples  uint64 `json:"samples"`
	Nanos    uint64 `json:"nanos"`
}

// ProfileTotals is the answer of /profiles.
type ProfileTotals struct {
	Profiles []ProfileTotal `json:"profiles"`
	query.Coverage
}

func (s server) profiles(r *http.Request, f query.Filter) (any, error) {
	type totals map[[3]string]ProfileTotal
	sum, coverage, err := query.Models(r.Context(), s.Engine, f, func() totals { return totals{} }, func(sum totals, m query.Model) error {
		return m.ProfileTotals(f.Service, func(service string, window time.Time, s *stacks.Series) {
			if k := [3]string{m.Region, service, s.Type}; m.Keep(window) {
				t := sum[k]
				sum[k] = ProfileTotal{
					Region:   m.Region,
					Service:  service,
					Type:     s.Type,
					Profiles: t.Profiles + s.Profiles,
					Samples:  stacks.Plus(t.Samples, s.Samples),
					Nanos:    stacks.Plus(t.Nanos, s.Time()),
				}
			}
		})
	})
	rows := slices.AppendSeq([]ProfileTotal{}, maps.Values(sum))
	if slices.ContainsFunc(rows, func(t ProfileTotal) bool { return max(t.Samples, t.Nanos) == stacks.Full }) {
		return nil, query.ErrTooMuchTime
	}
	slices.SortFunc(rows, func(a, b ProfileTotal) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Type, b.Type))
	})
	return ProfileTotals{rows, coverage}, err
}
