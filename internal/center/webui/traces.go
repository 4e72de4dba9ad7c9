package webui

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
)

const maxFound = 200

// traceQuery reads a search, which is the same for real and for regenerated traces.
func traceQuery(r *http.Request, f query.Filter) (archive.Query, error) {
	r.Form.Set("limit", strings.TrimSpace(r.Form.Get("limit")))
	for _, name := range []string{"min_duration", "max_duration"} { // as pages show them
		r.Form.Set(name, strings.NewReplacer(" ", "", "min", "m").Replace(r.Form.Get(name)))
	}
	q, err := archive.ParseQuery(r, f)
	if t := parseTag(r); t.key == "" && t.value != "" {
		err = fmt.Errorf("%w: name the attribute that is to have this value", query.ErrInvalid)
	}
	if q.MaxDuration > 0 && q.MinDuration > q.MaxDuration {
		err = fmt.Errorf("%w: no span takes at least %s and at most %s", query.ErrInvalid, q.MinDuration, q.MaxDuration)
	}
	if q.Limit < 0 || q.Limit > maxFound {
		err = fmt.Errorf("%w: the limit must be from 1 to %d", query.ErrInvalid, maxFound)
	}
	return q, cmp.Or(err, api.CheckRange(f))
}

// takeResourceKey narrows f by the attribute that a search asks for, if it is one that regeneration derives from a span's
// service or region. It reports whether any span can then match. It returns the key if it is another.
func takeResourceKey(f *query.Filter, t tag) (other string, possible bool) {
	switch key, value := t.key, t.value; {
	case key != "service.name" && key != regen.KeyRegion:
		return key, true
	case value == "":
		return "", true
	case key == "service.name":
		value = span.Shorten(value, record.MaxKeyBytes)
		f.Service, possible = value, cmp.Or(f.Service, value) == value
	default:
		f.Regions, possible = []string{value}, len(f.Regions) == 0 || slices.Contains(f.Regions, value)
	}
	return "", possible
}

// traces searches the models.
func (s *server) traces(r *http.Request, f query.Filter) (any, error) {
	q, err := traceQuery(r, f)
	if err != nil {
		return nil, err
	}
	search := query.TraceQuery{
		Filter: q.Filter, Operation: q.Operation, MinDuration: q.MinDuration, MaxDuration: q.MaxDuration, Errors: q.Errors, Limit: q.Limit,
		Bare: true, // the list shows no attributes
	}
	sought := parseTag(r)
	key, possible := takeResourceKey(&search.Filter, sought)
	if key != "" {
		search.Tags = map[string]string{key: sought.value}
	} else if !possible {
		return map[string]any{"traces": []summary{}, "notes": []string{}}, nil
	}
	if shape, err := strconv.ParseUint(r.Form.Get("shape"), 16, 64); err == nil {
		search.Match = func(t *regen.Trace) bool { return query.HasShape(t, shape) }
	} else if r.Form.Get("shape") != "" {
		return nil, fmt.Errorf("%w: a shape is up to 16 hex digits", query.ErrInvalid)
	}
	answer, err := s.engine.Search(r.Context(), search)
	if err != nil {
		return nil, err
	}
	found := make([]summary, len(answer.Traces))
	for i, t := range answer.Traces {
		found[i] = regenerated(t).summary
	}
	slices.SortStableFunc(found, func(a, b summary) int { return b.Start.Compare(a.Start) })
	return map[string]any{"traces": found, "notes": append([]string{}, answer.Unknown...)}, nil
}

// realTraces searches the real traces that the center holds, with the same filters. With refused, the span must be a request that was turned away.
func (s *server) realTraces(r *http.Request, f query.Filter) (any, error) {
	q, err := traceQuery(r, f)
	if err != nil {
		return nil, err
	}
	sought, summaries := parseTag(r), map[span.TraceID]summary{}
	hasTag := sought.test()
	q.Bare, q.Match = true, func(t *archive.Trace) bool {
		if sought.key != "" && !hasSpan(&q, t, hasTag) || r.Form.Get("refused") != "" && !hasSpan(&q, t, turnedAway) {
			return false
		}
		summaries[t.TraceID] = recorded(t).summary
		return true
	}
	answer, err := s.archive.Search(r.Context(), q)
	if err != nil {
		return nil, err
	}
	found := make([]summary, len(answer.Traces))
	for i, t := range answer.Traces {
		found[i] = summaries[t.TraceID]
	}
	return map[string]any{"traces": found, "notes": append([]string{}, answer.Notes...)}, nil
}

// spanTest is a test of one span of a region.
type spanTest = func(region string, _ pcommon.Resource, _ pcommon.InstrumentationScope, _ ptrace.Span) bool

func turnedAway(_ string, resource pcommon.Resource, _ pcommon.InstrumentationScope, s ptrace.Span) bool {
	row, _ := pspan.Row(span.NewOp("", "", span.Kind(s.Kind())), resource, s, nil)
	return sums.IsRefused(row)
}

// hasSpan reports whether a span of a trace passes both q and another test.
func hasSpan(q *archive.Query, t *archive.Trace, also spanTest) bool {
	passes := q.SpanFilter(t.Parts)
	for _, p := range t.Parts {
		for _, rs := range p.Resources() {
			for _, scope := range rs.ScopeSpans().All() {
				for _, s := range scope.Spans().All() {
					if passes(p.Region, rs.Resource(), scope.Scope(), s) && also(p.Region, rs.Resource(), scope.Scope(), s) {
						return true
					}
				}
			}
		}
	}
	return false
}

// maxIDs is how many ids of a pasted line are tried.
const maxIDs = 4

// trace returns the first of some ids that names a trace, or else why the first does not.
func (s *server) trace(r *http.Request, f query.Filter) (_ any, miss error) {
	if !r.Form.Has("id") {
		return nil, fmt.Errorf("%w: give a trace id", query.ErrInvalid)
	}
	ids := strings.Split(r.Form.Get("id"), ",")
	for _, id := range ids[:min(len(ids), maxIDs)] {
		w, err := s.waterfall(r.Context(), id)
		if err == nil {
			if miss != nil {
				w.Notes = append(w.Notes, fmt.Sprintf("This is another id of the text that you pasted. The likeliest, %s, was not found: %v", ids[0], miss))
			}
			return w.filtered(f, parseTag(r)).capped(), nil
		}
		miss = cmp.Or(miss, err)
	}
	return nil, miss
}

// waterfall regenerates a trace if its id is one of those, and else recalls it from the regions.
func (s *server) waterfall(ctx context.Context, text string) (*waterfall, error) {
	id, err := exact.ParseID(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	var notRegenerated error
	if _, ok := regen.Locate(id); ok { // so are one in 65,536 real ids
		t, err := s.engine.Lookup(ctx, id)
		if err == nil {
			w := regenerated(t)
			for _, run := range s.engine.Misplaced(t) {
				if !slices.Contains(w.Notes, run.Reason.String()) {
					w.Notes = append(w.Notes, run.Reason.String())
				}
			}
			return w, nil
		}
		notRegenerated = err
	}
	t, err := s.archive.Get(ctx, id)
	if err != nil {
		return nil, cmp.Or(notRegenerated, err)
	}
	if err := t.Show(ctx); err != nil {
		return nil, err
	}
	return recorded(t), nil
}
