package analysis

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

const (
	maxFindings        = 100
	maxAttributeModels = 120
)

// attributes ranks the values that a service's failing and slow spans have in common.
func (s *Server) attributes(r *http.Request, f query.Filter) (any, error) {
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	role, q := cmp.Or(r.Form.Get("role"), servedSpans), query.CauseQuery{Filter: f, Operation: r.Form.Get("operation"), Baseline: base, Models: maxAttributeModels}
	served := &query.Causes{}
	if role == servedSpans {
		if served, err = s.engine.Causes(r.Context(), ofServed(q)); err != nil {
			return nil, err
		}
	}
	all := served
	if role != servedSpans || q.Operation == "" { // a value of the calls made may be the cause too
		if all, err = s.engine.Causes(r.Context(), q); err != nil {
			return nil, err
		}
	}
	ranked := func(ofRole, ofAll []values.Finding) []suspect {
		found := []suspect{}
		for _, f := range first(ofRole, maxFindings) {
			found = append(found, suspect{f, served.Nested})
		}
		for _, f := range first(ofAll, maxFindings) {
			if !slices.ContainsFunc(ofRole, func(o values.Finding) bool { return o.Key == f.Key && o.Value == f.Value && o.Resource == f.Resource }) {
				found = append(found, suspect{f, role != allSpans})
			}
		}
		slices.SortStableFunc(found, func(a, b suspect) int { return a.Tier() - b.Tier() })
		return first(found, maxFindings)
	}
	answer := &causes{ranked(served.Failing, all.Failing), ranked(served.Slow, all.Slow), all.Read, all.Models, countedOnly{lackingTraces(all.Incomplete)}}
	if base == nil {
		return answer, nil
	}
	return answer, s.addDeploy(r.Context(), answer, selection{Filter: f, operation: q.Operation, role: role}, *base)
}

// causes is the values that go with a service's failures and with its slowness, the likeliest cause first.
type causes struct {
	Failing []suspect `json:"failing"`
	Slow    []suspect `json:"slow"`
	Read    int       `json:"read"` // of the range's Models
	Models  int       `json:"models"`
	countedOnly
}

// addDeploy judges the versions that have taken over most spans since the baseline. Their pods and hosts are
// as new as they are, and say nothing more, so they stand for all the values that are.
func (s *Server) addDeploy(ctx context.Context, to *causes, q selection, base query.Filter) error {
	regions, err := s.regions(ctx, q.Filter)
	if err != nil || base.To.After(q.From) {
		return err
	}
	window := longestWindow(regions)
	// A change's baseline ends a window before the change.
	all, err := s.deploys(ctx, q, interval{base.From, clock.Earlier(base.To.Add(window), q.From)}, rangeOf(q.Filter), window)
	var share float64
	var failing, slow []suspect
	for _, d := range all {
		if d.usual.Count > 0 {
			itsFailing, itsSlow := d.findings()
			share, failing, slow = share+d.share, append(failing, itsFailing...), append(slow, itsSlow...)
		}
	}
	if share < 0.5 {
		return err
	}
	with := func(found, deployed []suspect) []suspect {
		found = slices.DeleteFunc(found, func(f suspect) bool {
			return f.New && !f.Symptom || f.Key == span.DimVersion && slices.ContainsFunc(deployed, func(d suspect) bool { return d.Value == f.Value })
		})
		return first(slices.Concat(deployed, found), maxFindings)
	}
	to.Failing, to.Slow = with(to.Failing, failing), with(to.Slow, slow)
	return err
}

// suspect is a value that goes with failures, or with slowness.
type suspect struct {
	values.Finding
	AllSpans bool `json:"all_spans,omitempty"` // its figures are of all spans, and not only of the page's role
}

// ofServed narrows a query and its baseline to the requests served.
func ofServed(q query.CauseQuery) query.CauseQuery {
	if q.Kind = query.Served; q.Baseline != nil {
		q.Baseline = new(*q.Baseline)
		q.Baseline.Kind = query.Served
	}
	return q
}

// valueCounter is query.Engine.ValueCounts or DimensionCounts.
type valueCounter func(_ context.Context, _ query.Filter, operation, key string) (*query.ValueCounts, error)

// attribute is the source of an attribute's counts. Its points have no durations. See attributeRow for their labels.
type attribute struct {
	counts         valueCounter
	operation, key string
	inexact        atomic.Bool
}

func (a *attribute) points(ctx context.Context, q query.SumsQuery) (all []point, _ error) {
	kinds := []string{q.Kind}
	if q.MatchSpan != nil { // which only the role of calls made sets
		kinds = []string{query.KindNames[span.KindClient], query.KindNames[span.KindProducer]}
	}
	index := map[query.Cell]int{}
	for _, q.Kind = range kinds {
		counts, err := a.counts(ctx, q.Filter, a.operation, a.key)
		if err != nil {
			return nil, err
		}
		for _, m := range counts.Models {
			if !m.Exact {
				a.inexact.Store(true)
			}
			count := func(name string, n query.ValueCount) {
				if n.Opaque { // a value that other models keep may be among these
					a.inexact.Store(true)
				}
				c := query.Cell{Labels: query.Labels{Region: m.Region, Name: name}}
				if q.Step > 0 {
					c.Start = m.Start
				}
				if _, ok := index[c]; !ok {
					index[c], all = len(all), append(all, point{Labels: c.Labels, start: c.Start})
				}
				received := sums.Value{Count: n.Spans, Errors: n.Errors, Sampled: n.Weighted > float64(n.Spans)}
				all[index[c]].Add(&sums.Estimate{Value: received, Spans: n.Weighted, Failures: n.WeightedErrors})
			}
			for value, n := range m.Values {
				count(hasValue+value, n)
			}
			if m.Absent.Spans > 0 {
				count("", m.Absent)
			}
		}
	}
	return all, nil
}

// hasValue comes before the value in the Name of an attribute's point. So an empty value differs from none.
const hasValue = "="

// emptyValue is the role of spans whose value is the empty string.
const emptyValue = "empty"

// attributeRow returns the row of an attribute's point. That of the spans without the key has no name, as for a dimension.
func attributeRow(l query.Labels) rowKey {
	if l.Name == hasValue {
		return rowKey{Role: emptyValue}
	}
	return rowKey{Name: strings.TrimPrefix(l.Name, hasValue)}
}

// ofValues returns the server for counts by value. Only those of a whole service's attributes outlive the models.
func (s *Server) ofValues(f query.Filter, operation string, dimension bool) *Server {
	if dimension || !query.KeepsValues(f, operation) {
		return s.ofModels()
	}
	return s.ofDetails()
}
