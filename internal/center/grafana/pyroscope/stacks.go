package pyroscope

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	googlev1 "github.com/grafana/pyroscope/api/gen/proto/go/google/v1"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"
	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/labels"

	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stacks"
)

func checkStacks(s *typesv1.StackTraceSelector) error {
	if len(s.GetCallSite()) > 0 || s.GetGoPgo() != nil {
		return unsupported("tracefold does not select by stack; ask for the whole flame graph")
	}
	return nil
}

// merged is the profiles that one request selects.
type merged struct {
	selector
	mergers  []*stacks.Merger
	coverage query.Coverage
	caveats  []string
}

// stacksSelector is selectorOf, and refuses the other ways to select that a request for stacks has.
func (s *server) stacksSelector(ctx context.Context, r *querierv1.SelectMergeStacktracesRequest) (sel selector, measure string, err error) {
	if len(r.GetProfileIdSelector())+len(r.GetTraceIdSelector())+len(r.GetSpanSelector()) > 0 {
		return sel, "", unsupported(noIDs)
	}
	sel, measure, err = s.selectorOf(ctx, r)
	return sel, measure, cmp.Or(err, checkStacks(r.GetStackTraceSelector()))
}

func (s *server) merge(ctx context.Context, r *querierv1.SelectMergeStacktracesRequest) (*merged, error) {
	sel, measure, err := s.stacksSelector(ctx, r)
	if err != nil {
		return nil, err
	}
	services, err := s.servicesOf(ctx, sel)
	if err != nil {
		return nil, err
	}
	m := &merged{selector: sel}
	if services != nil && len(services) == 0 { // they may be in a gap
		m.coverage, err = s.data.DetailCoverage(ctx, sel.Filter())
		return m, err
	}
	for _, q := range sel.queries(measure, services) {
		p, err := s.data.Profile(ctx, q)
		if err == nil {
			err = query.Show(ctx, p.Bytes())
		}
		if err != nil {
			return nil, err
		}
		m.mergers, m.caveats = append(m.mergers, p.Merger), append(m.caveats, p.Caveats...)
		grafana.AddCoverage(&m.coverage, p.Coverage)
	}
	return m, nil
}

// servicesOf returns the services that a selector takes, or nil for all. For a pattern it reads the totals, so that no other service's stacks are decoded.
func (s *server) servicesOf(ctx context.Context, sel selector) ([]string, error) {
	listed := sel.listed(labelService)
	if listed != nil || sel.Empty() || !slices.ContainsFunc(sel.matchers, func(m *labels.Matcher) bool { return m.Name == labelService }) {
		return listed, nil
	}
	sel.skipped = map[string]bool{}
	_, _, err := query.EachProfile(ctx, s.data.Engine, query.ProfileScan{Filter: sel.Filter(), MatchService: sel.takesService},
		func() any { return nil }, func(_ any, _ string, p sums.Profile) { sel.skipped[p.Service] = true })
	return append([]string{}, slices.Sorted(maps.Keys(sel.skipped))...), err
}

// queries returns the questions for a selector's profiles. Their answers may have more services and versions than it takes.
func (sel *selector) queries(measure string, services []string) (all []query.ProfileQuery) {
	operation, k := sel.only(labelOperation), keyOf(measure, "", "", "", "")
	if !sel.allows(labelName, k[0]) || !sel.allows(labelType, k[1]) || !sel.allows(labelOperation, operation) {
		return nil
	}
	for _, f := range sel.filtersOf(services) {
		all = append(all, query.ProfileQuery{Filter: f, Type: measure, Version: sel.only(labelVersion), Operation: operation})
	}
	return all
}

// flameGraph returns the graph of one request, or of two side by side. Its messages have no place for a warning, so the name of its root has it.
func (s *server) flameGraph(ctx context.Context, requests ...*querierv1.SelectMergeStacktracesRequest) (_ *flame, warnings []string, _ error) {
	var sides []*merged
	var mergers []*stacks.Merger
	var nodes int64
	var pending []string // nearly every range ends at the present, so this stays out of the root's name
	gaps, lacks := false, false
	for _, r := range requests {
		m, err := s.merge(ctx, r)
		if err != nil {
			return nil, nil, err
		}
		sides, mergers, nodes = append(sides, m), append(mergers, m.mergers...), cmp.Or(nodes, r.GetMaxNodes())
		warnings, pending = slices.Concat(warnings, api.Warnings(m.coverage), m.caveats), append(pending, m.pending...)
		gaps, lacks = gaps || len(m.coverage.Gaps)+len(m.caveats) > 0, lacks || len(m.coverage.Incomplete) > 0
	}
	t := newTree()
	err := s.data.Work(ctx, func() error {
		stacks.ShareTitles(mergers...)
		for side, m := range sides {
			for _, merger := range m.mergers {
				merger.Stacks(func(st stacks.Stack) {
					if m.allows(labelService, st.Service) && m.allows(labelVersion, st.Version) {
						t.add(side, st.Frames, st.Nanos)
					}
				})
			}
		}
		return query.Show(ctx, t.bytes())
	})
	root := "total"
	switch {
	case err != nil:
		return nil, nil, err
	case t.overflows():
		return nil, nil, query.ErrTooMuchTime
	case t.empty() && gaps:
		return nil, nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no profile was found, but there may be some: %s", strings.Join(warnings, "; ")))
	case gaps || lacks:
		root = fmt.Sprintf("total (lacks data: %.300s)", strings.Join(warnings, "; "))
	}
	return t.flame(root, len(sides), nodes), append(warnings, slices.Compact(pending)...), nil
}

func (s *server) SelectMergeStacktraces(
	ctx context.Context, r *connect.Request[querierv1.SelectMergeStacktracesRequest],
) (*connect.Response[querierv1.SelectMergeStacktracesResponse], error) {
	if format := r.Msg.GetFormat(); format == querierv1.ProfileFormat_PROFILE_FORMAT_PPROF {
		p, warnings, err := s.pprof(ctx, r.Msg)
		return respond(&querierv1.SelectMergeStacktracesResponse{Pprof: &querierv1.PprofProfile{Profile: p}}, warnings, err)
	} else if format > querierv1.ProfileFormat_PROFILE_FORMAT_FLAMEGRAPH {
		return nil, unsupported("tracefold gives stacks only as a flame graph or as a pprof")
	}
	f, warnings, err := s.flameGraph(ctx, r.Msg)
	answer := &querierv1.SelectMergeStacktracesResponse{}
	if err == nil && f.totals[0] > 0 { // without a graph, Grafana shows "No data"
		answer.Flamegraph = &querierv1.FlameGraph{Names: f.names, Levels: f.levels, Total: f.totals[0], MaxSelf: f.maxSelf}
	}
	return respond(answer, warnings, err)
}

func (s *server) Diff(ctx context.Context, r *connect.Request[querierv1.DiffRequest]) (*connect.Response[querierv1.DiffResponse], error) {
	f, warnings, err := s.flameGraph(ctx, r.Msg.GetLeft(), r.Msg.GetRight())
	if err != nil {
		return nil, err
	}
	return respond(&querierv1.DiffResponse{Flamegraph: &querierv1.FlameGraphDiff{
		Names: f.names, Levels: f.levels, Total: f.totals[0] + f.totals[1], MaxSelf: f.maxSelf, LeftTicks: f.totals[0], RightTicks: f.totals[1],
	}}, warnings, nil)
}

// SelectMergeProfile is the older way to ask SelectMergeStacktraces for a pprof.
func (s *server) SelectMergeProfile(ctx context.Context, r *connect.Request[querierv1.SelectMergeProfileRequest]) (*connect.Response[googlev1.Profile], error) {
	p, warnings, err := s.pprof(ctx, &querierv1.SelectMergeStacktracesRequest{
		ProfileTypeID: r.Msg.GetProfileTypeID(), LabelSelector: r.Msg.GetLabelSelector(), Start: r.Msg.GetStart(), End: r.Msg.GetEnd(),
		StackTraceSelector: r.Msg.GetStackTraceSelector(), ProfileIdSelector: r.Msg.GetProfileIdSelector(), TraceIdSelector: r.Msg.GetTraceIdSelector(),
	})
	return respond(p, warnings, err)
}

// pprof returns the profile of /tracefold/v1/profile, whose comments say what it lacks in the delivered part of its range.
func (s *server) pprof(ctx context.Context, r *querierv1.SelectMergeStacktracesRequest) (_ *googlev1.Profile, warnings []string, _ error) {
	sel, measure, err := s.stacksSelector(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	if slices.ContainsFunc(sel.matchers, func(m *labels.Matcher) bool {
		return (m.Name == labelService || m.Name == labelVersion) && (sel.only(m.Name) == "" || !m.Matches(sel.only(m.Name)))
	}) {
		return nil, nil, unsupported("a pprof is of one service or of all, and of one version or of all")
	}
	answer, queries := &googlev1.Profile{}, sel.queries(measure, sel.listed(labelService))
	if len(queries) == 0 {
		return answer, sel.pending, nil
	}
	p, err := s.data.Pprof(ctx, queries[0], api.Warnings)
	if err != nil {
		return nil, nil, err
	}
	in, err := gzip.NewReader(bytes.NewReader(p.File))
	if err != nil {
		return nil, nil, err
	}
	plain, err := io.ReadAll(in)
	const copies = 16 // as messages, and as JSON
	if err = cmp.Or(err, query.Show(ctx, copies*int64(len(plain)))); err != nil {
		return nil, nil, err
	}
	return answer, sel.pending, answer.UnmarshalVT(plain)
}
