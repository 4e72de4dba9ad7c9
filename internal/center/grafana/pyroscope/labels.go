package pyroscope

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
)

const (
	// lookupTime is how long the labels of a menu are looked for, from the newest windows back.
	lookupTime   = 3 * time.Second
	maxSelectors = 16
)

// find returns the series that any of some selectors takes, told apart only by some labels, in order.
func (s *server) find(ctx context.Context, selectors []string, start, end int64, by []string) (_ []seriesKey, warnings []string, _ error) {
	if len(selectors) == 0 {
		selectors = []string{""}
	} else if len(selectors) > maxSelectors {
		return nil, nil, invalid("a request may have %d selectors", maxSelectors)
	}
	found := map[seriesKey]bool{}
	for _, text := range selectors {
		sel, err := s.selector(ctx, text, start, end)
		if err == nil {
			err = s.findBackwards(ctx, &sel, by, found)
		}
		if errors.Is(err, errLookupTime) {
			warnings = append(warnings, "profiles from before "+sel.To.UTC().Format(time.RFC3339)+" may have more values")
		} else if err != nil {
			return nil, nil, err
		}
	}
	delete(found, seriesKey{})
	return slices.SortedFunc(maps.Keys(found), compareKeys), warnings, nil
}

var errLookupTime = errors.New("the look-up took too long")

// findBackwards reads a selector's range in ever longer parts, from its end back. It leaves the selector at the last part that it began.
func (s *server) findBackwards(ctx context.Context, sel *selector, by []string, found map[seriesKey]bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, lookupTime, errLookupTime)
	defer cancel()
	oldest, onlyServices := sel.From, slices.Equal(by, []string{labelService})
	sel.skipped = map[string]bool{}
	add := func(_ any, k seriesKey, p sums.Profile, _ uint64) {
		found[k.only(by)], sel.skipped[p.Service] = true, onlyServices
	}
	for length := time.Minute; sel.To.After(oldest); sel.To, length = sel.From, 2*length {
		sel.From = clock.Later(sel.To.Add(-length), oldest)
		for _, f := range sel.filters() {
			if _, _, err := eachSeries(ctx, s, sel, f, slices.Contains(by, labelOperation), func() any { return nil }, add); err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
		}
	}
	return nil
}

// ProfileTypes lists both types for any range. It is also Grafana's health check.
func (*server) ProfileTypes(context.Context, *connect.Request[querierv1.ProfileTypesRequest]) (*connect.Response[querierv1.ProfileTypesResponse], error) {
	return respond(&querierv1.ProfileTypesResponse{ProfileTypes: profileTypes}, nil, nil)
}

func (*server) LabelNames(context.Context, *connect.Request[typesv1.LabelNamesRequest]) (*connect.Response[typesv1.LabelNamesResponse], error) {
	return respond(&typesv1.LabelNamesResponse{Names: labelNames}, nil, nil)
}

func (s *server) LabelValues(ctx context.Context, r *connect.Request[typesv1.LabelValuesRequest]) (*connect.Response[typesv1.LabelValuesResponse], error) {
	found, warnings, err := s.find(ctx, r.Msg.GetMatchers(), r.Msg.GetStart(), r.Msg.GetEnd(), []string{r.Msg.GetName()})
	answer := &typesv1.LabelValuesResponse{}
	for _, k := range found {
		answer.Names = append(answer.Names, k.pairs()[0].GetValue())
	}
	return respond(answer, warnings, err)
}

// Series leaves out span_name unless it is asked for, since finding its values takes the stacks.
func (s *server) Series(ctx context.Context, r *connect.Request[querierv1.SeriesRequest]) (*connect.Response[querierv1.SeriesResponse], error) {
	by := r.Msg.GetLabelNames()
	if len(by) == 0 {
		by = slices.DeleteFunc(slices.Clone(labelNames), func(name string) bool { return name == labelOperation })
	}
	found, warnings, err := s.find(ctx, r.Msg.GetMatchers(), r.Msg.GetStart(), r.Msg.GetEnd(), by)
	answer := &querierv1.SeriesResponse{}
	for _, k := range found {
		answer.LabelsSet = append(answer.LabelsSet, &typesv1.Labels{Labels: k.pairs()})
	}
	return respond(answer, warnings, err)
}

// GetProfileStats gives the time for which the center would have profiles, without looking whether any were sent.
func (s *server) GetProfileStats(ctx context.Context, _ *connect.Request[typesv1.GetProfileStatsRequest]) (*connect.Response[typesv1.GetProfileStatsResponse], error) {
	regions, err := s.data.Regions(ctx)
	answer := &typesv1.GetProfileStatsResponse{}
	for _, r := range regions {
		if r.Epoch == 0 {
			continue
		}
		if oldest := clock.Later(r.First, r.DetailsFrom).UnixMilli(); !answer.DataIngested || oldest < answer.OldestProfileTime {
			answer.OldestProfileTime = oldest
		}
		answer.DataIngested, answer.NewestProfileTime = true, max(answer.NewestProfileTime, r.Next.UnixMilli())
	}
	return respond(answer, nil, err)
}
