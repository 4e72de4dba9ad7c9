package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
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
	sum, coverage, err := query.EachProfile(r.Context(), s.Engine, query.ProfileScan{Filter: f}, func() totals { return totals{} }, func(sum totals, region string, s sums.Profile) {
		k := [3]string{region, s.Service, s.Type}
		sum[k] = ProfileTotal{
			Region:   region,
			Service:  s.Service,
			Type:     s.Type,
			Profiles: sum[k].Profiles + s.Profiles,
			Samples:  stacks.Plus(sum[k].Samples, s.Samples),
			Nanos:    stacks.Plus(sum[k].Nanos, s.Time()),
		}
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
